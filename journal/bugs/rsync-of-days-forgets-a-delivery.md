# After an `rsync` of over a day, a file is delivered twice

> **Bugs of 0.4.0.**

**Found by** an outside test of backups. It breaks P43 and P330.

**How it showed.** A file was confirmed and consumed before a live `rsync -aAH --no-inc-recursive` began. That took over a day. After the restore, sending the file again delivered it again.

**Cause.** `rsync` lists everything first. The record was then archived in a bucket that was not on the list, and removed [a day later](sweep-hides-receipts-from-a-backup.md), before `rsync` came to it. By reading, `retired_inodes.cc` also counts on a day.

**Mend.** A delivery [enters the archive at once](../one-rule-for-restored-copies.md#what-else-it-took).

**Test.** `TheArchiveAloneTellsOfADeliveryFromTheStart`, and seeds 0 and 6 of `tests/system/test_shuffled_backups.py`.
