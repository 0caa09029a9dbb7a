# A script whose send had failed unseen exited with 0, and so did `weft status`

A reading of the code found it. The failure was printed and listed, but a scheduler or a monitor sees only the status.

**Mend.** A library's destructor runs among the exit handlers, and adds one more by `on_exit`, which learns the status. If that is 0 and a failure was printed, it calls `exit(1)`. glibc then goes on with the handlers that remain, and flushes the streams.
Python tells the library by `weft_fail_at_exit`. A forked child of `multiprocessing` runs no handlers, so the package ends that one itself, after its threads.
`weft status` exits with 1 while it lists a failure of the operator's. A tenant's do not count, since the operator cannot clear them.

**Cost.** 0.4.0 promised to leave the status alone, so the changelog has an upgrade step. A send that fails after the exit, or is only left to a frozen daemon, changes no process's status.

**Tests.** `test_only_one_that_nobody_has_seen_changes_the_exit_status`, `test_a_dropped_request_and_an_exit_without_disconnecting_hide_no_failure` and `test_the_status_exits_with_1_until_a_failure_is_seen`.
The last two were seen to fail without the mend. Four tests in `test_closing.py`, and the soak of crash points, asked for 0 after a failure that was printed, and now ask for 1.

## Two wrong statuses in Python

An outside test of files found that a forked child which ended with `sys.exit(0)` exited with 0, and that a request which was asked after `close()` had raised its failure listed it anew, so that the script exited with 1.
A child's status now changes whenever it would have been 0, and a client remembers what its `close()` has raised. Asking the library for all outcomes at closing failed: that takes back sends which had been left to the daemon.
`test_only_one_that_nobody_has_seen_changes_the_exit_status` has both cases, which fail without the mend.

## What is left

A failed send to a host that has been removed keeps `weft status` at 1 for a week. `weft send --cancel` looks the receiver up first, and nothing drops failures whose receiver has left the cabling. No mend has been tried (`removed_receiver_keeps_the_status_red.py`).
