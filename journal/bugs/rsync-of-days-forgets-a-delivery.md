# After an `rsync` of over a day, a file is delivered twice

> **Bugs of 0.4.0.**

**Found by** an outside test of backups. It breaks P43 and P330, and is open.

**How it showed.** A file was confirmed and consumed before a live `rsync -aAH --no-inc-recursive` began. That took over a day. After the restore, sending the file again delivered it again.

**Cause.** `rsync` lists everything first. The record was then archived in a bucket that was not on the list, and removed [a day later](sweep-hides-receipts-from-a-backup.md), before `rsync` came to it. By reading, `retired_inodes.cc` also counts on a day.

**Mend.** None has been tried. Making all 4,096 buckets ahead would put them on every list. The guide had dropped its limit of a day with [the mend of missed files](backup-of-days-confirms-a-missing-file.md), which was wrong, and has it again.

**Test.** `tests/open_bugs/days_long_rsync_forgets_a_delivery.py`, which needs `rsync`.
