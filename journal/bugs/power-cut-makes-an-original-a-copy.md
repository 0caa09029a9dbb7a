# After a power cut, a state directory passed for a live copy

> **Bugs of 0.4.0.**

**Found by** an outside test of backups, with `power_cut_doubts_consumed_files.py`. It breaks P43. [The marks of time](backup-without-times-confirms-a-missing-file.md) brought it, and no release had it.

**How it showed.** A new receiver on ext4 without a journal lost power soon after its first deliveries. Those that had been consumed were then in doubt, although nothing had been copied.

**Cause.** The receipts and the mark of the daemon's start lasted. The later marks and `transfers/not-a-copy` had not been synced, and were lost. That is what a live copy looks like.

**Mend.** The sync of a daemon's first receipt also covers `not-a-copy` and its folder (`directory_disk.cc`).

**Cost.** Two more calls in one sync of each daemon's life.

**Test.** `test_the_mark_of_an_original_is_synced_with_its_first_receipt` in `tests/system/test_hung_disks.py` fails without the mend. The reproducer passes.
