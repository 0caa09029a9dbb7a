# A script whose send had failed unseen exited with 0, and so did `weft status`

A reading of the code found it. The failure was printed and listed, but a scheduler or a monitor sees only the status.

**Mend.** A library's destructor runs among the exit handlers, and adds one more by `on_exit`, which learns the status. If that is 0 and a failure was printed, it calls `exit(1)`. glibc then goes on with the handlers that remain, and flushes the streams.
Python tells the library by `weft_fail_at_exit`. A forked child of `multiprocessing` runs no handlers, so the package ends that one itself, after its threads.
`weft status` exits with 1 while it lists a failure of the operator's. A tenant's do not count, since the operator cannot clear them.

**Cost.** 0.4.0 promised to leave the status alone, so the changelog has an upgrade step. A send that fails after the exit, or is only left to a frozen daemon, changes no process's status.

**Tests.** `test_only_one_that_nobody_has_seen_changes_the_exit_status`, `test_a_dropped_request_and_an_exit_without_disconnecting_hide_no_failure` and `test_the_status_exits_with_1_until_a_failure_is_seen`.
The last two were seen to fail without the mend. Four tests in `test_closing.py`, and the soak of crash points, asked for 0 after a failure that was printed, and now ask for 1.

## What is left

An outside test of files found these. No mend has been tried, and their scripts in `tests/open_bugs` are expected to fail.

- **A forked child that ends with `sys.exit(0)` exits with 0,** since `_run_handlers` changes the status only of one that has returned. **A request that is asked after `close()` has raised its failure** lists it anew, so the script exits with 1. Both are in `exit_status_of_python_is_wrong.py`.
- **A failed send to a host that has been removed keeps `weft status` at 1** for a week. `weft send --cancel` looks the receiver up first, and nothing drops failures whose receiver has left the cabling (`removed_receiver_keeps_the_status_red.py`).
