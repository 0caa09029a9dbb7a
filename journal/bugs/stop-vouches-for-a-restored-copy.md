# A daemon that stopped after a restore vouched for the restored copy

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `restore_before_the_stop_confirms_a_missing_file.py`. It breaks P41 and P330.

**How it showed.** A state directory was lost, its live backup was restored while the daemon still ran, and the daemon was restarted. A file that the backup had missed was *saved*.

**Cause.** A stop marked whatever had the directory's path, and that mark is [a proof](live-backup-confirms-a-missing-file.md) for all earlier receipts. So did `weft down`.

**Mend.** A stop marks only records that have their own `not-a-copy` mark (`src/io/disk/original_mark.cc`). A daemon that started without records now makes that at its first delivery. That mark and those of time go to the directory that it has opened, and not to its path.

**Cost.** None.

**Test.** `test_a_daemon_that_stops_after_a_restore_does_not_vouch_for_it` in `tests/system/test_long_backups.py`. The reproducer passes.
