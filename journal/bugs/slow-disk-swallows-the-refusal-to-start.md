# On a slow disk, a daemon that should have refused to start ran on without its disk

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_slow_disk_swallows_the_refusal_to_start.py`.

**The cause.** It waits only a second for its state directory, and nobody looked at a later outcome.

**The mend.** `weftd` logs a late failure. If it is a refusal, and not an error of the disk, it exits as it would have at once.

**The cost.** Jobs that began on that host meanwhile wait for its next daemon.

**The test.** `test_a_daemon_whose_folder_is_refused_late_exits_and_says_why`, in `tests/system/test_wrong_files.py`.
