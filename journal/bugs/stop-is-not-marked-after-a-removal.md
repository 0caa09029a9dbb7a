# A clean stop was not marked after the records were removed under the daemon

> **Bugs of 0.4.0.**

**Found by** an outside test of backups, with `stop_is_not_marked_after_records_were_removed.py`. It breaks P330. [An earlier mend](stop-vouches-for-a-restored-copy.md) brought it, and no release had it.

**How it showed.** `transfers/` was removed under a running daemon. Later that was stopped and its state directory copied, and the copy doubted files that had been consumed.

**Cause.** A stop is marked only beside `transfers/not-a-copy`, which a daemon wrote only at its first delivery.

**Mend.** A daemon that has had to make `transfers/` again writes that mark at its next delivery (`directory_disk.cc`). One that finds the folder restored does not.

**Cost.** None.

**Test.** `test_a_stop_is_marked_though_the_records_were_removed_under_the_daemon` in `tests/system/test_long_backups.py` fails without the mend. The reproducer passes.
