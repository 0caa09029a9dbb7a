# After a backup that took days, a send was answered "saved" and its file was not there

> **Bugs of 0.4.0.**

[One rule](../one-rule-for-restored-copies.md) has since replaced these proofs.

**Found by** reading [the check of restored receipts](live-backup-confirms-a-missing-file.md), and shown by `days_long_backup_confirms_a_missing_file.py`. It breaks P330.

**How it showed.** A backup read `received/`, missed a file, and read `transfers/` when that file's receipt was in the archive. Sending it again exited 0.

**Cause.** An entry of the archive had neither a name nor a time to check. And on its second day, when the record is there too, the entry overruled a doubt in the record.

**Mend.** An entry now follows another with the delivery's time and the hash of its name, which earlier releases pass over. The first daemon in a copy (`src/daemon/restored_archive.cc`) takes those that are later than the copy's [latest mark](backup-without-times-confirms-a-missing-file.md), and looks for their files. It adds an entry *in doubt* for each whose bytes are not under its name.

For a copy in pieces, it also takes those that are later than the time of `received/` or `users/`. A sweep moves that time past each receipt before it archives it, so only a folder that was read before that sweep can have an earlier one.

**Cost.** 32 bytes more for each delivery: 128 MB for a million files with a name each. The first start in a copy reads the whole archive. A sweep may touch `received/` or `users/`.
If a copy or a consumer sets that folder's time back, the consumed files that were saved since that time are in doubt in the copy. What 0.4.0 and earlier releases saved has no date, and is not checked.

**Test.** `test_a_backup_of_days_confirms_no_file_that_it_missed` in `tests/system/test_long_backups.py`, which replaces the reproducer. That passes too. `test_a_killed_receivers_copy_doubts_nothing_in_its_archive` is its control.

Such a backup can still [forget a delivery](rsync-of-days-forgets-a-delivery.md), so the guide keeps its limit of a day.
