# After a restore, a send was answered "saved" and its file was not there

**Found by** an outside test of the operator's tools, as a lead. It breaks P330, and the meaning of *saved*.

**How it showed.** A running receiver's state directory was copied by `cp -a` or `tar`. A file arrived after `received/` had been read and before `transfers/`.
After the restore, sending it again exited 0, with no file under the name, or an older one.

**Cause.** A record of a delivery is believed without its file, since an application may have consumed that. Only the daemon's order of writes makes that true, and a copy does not keep it.

**Mend.** `src/daemon/restored_receipts.cc`. A daemon tells that it starts in a copy by a mark that was born after it was last modified. Copies keep each folder's time, read before the folder's contents.
So a record is sound if some folder above its file was modified after it. Any other must have its very bytes under the name, or becomes *in doubt*, which is an error that asks for a new identity.
A daemon that stops touches `received/` and `users/`, so a later copy doubts nothing. No format changes, and backups of 0.4.0 are checked too.

**Not chosen.** Forgetting such a record would deliver twice a file that was consumed at once. Doubting every record without a file would fail retries after any move of a disk.

**Cost.** The first start in a copy reads the last day's records, and hashes the files that came last into their folders, before it handles any file.
A file that was consumed or replaced before its record was written, or with `tar` in the same second, is in doubt after a restore, unless its folder changed or its daemon stopped later.
A copy that takes over a day, or keeps no times, is beyond this check.

**Reproducer and test.** `tests/system/test_live_backups.py`. Without the mend each case of its first test gets "saved".

## What is left

An outside test of restores found that files' times are too weak a proof. No mend has been tried for these. Their scripts, in `tests/open_bugs`, are expected to fail.

- **`rsync` takes a record's time as it lists, and its bytes later.** A file that is saved in between is missed, yet its record looks older than its folder if another file arrived before the listing (`rsync_backup_confirms_a_missing_file.py`). The time of saving belongs inside the record.
- **A change in a restored `received/` passes for a copied time** once `chown -R` or a second copy has moved the records' times of change past it. A missed file is then called saved (`live_backup_confirms_a_missing_file.py`).
- **Without that second step, such a change erases the only evidence.** All files that were consumed in the last day are then in doubt, even in the copy of a stopped daemon (`touched_copy_doubts_consumed_files.py`). So are they at the upgrade of a directory that was moved under 0.4.0. A stamp file that a stopping daemon writes would keep that time.
