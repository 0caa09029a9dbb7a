# A script whose send had failed unseen exited with 0, and so did `weft status`

> **Bugs of 0.4.0.**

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

## Failures that nobody could clear

Two outside tests found that `weft status` stayed at 1 for a week: after a failed send to a host that was then removed, after one to the sender itself, and after over 4,096 of a tenant's.
No receiver answers a cancellation of the first two, and the line that counts dropped failures was taken for the operator's.

**Mend.** `weft send --cancel` then clears the failure at the sender. For a name that is unknown it clears only those whose receiver has left the cabling, so a misspelt one hides nothing else.
To leave them out of the exit status would have hidden a failure that nobody had seen. A send that the dispatcher refuses now records its receiver's key, without which it could not be cancelled once that host had moved.
The count of dropped failures no longer changes the exit status. The 4,096 that are listed beside it do, if they are the operator's.

**Tests.** `test_a_failed_send_can_be_cancelled_whatever_has_become_of_its_receiver` and `test_one_to_its_own_host_can_be_cancelled`, which fail without the mend, and `TheCountOfATenantsDroppedFailuresIsNotLeftToTheOperator`.
A list of failures that is damaged still keeps the status at 1 for a week, since it stands for sends that nobody can name.
