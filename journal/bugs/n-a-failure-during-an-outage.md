# A failure during a short outage was never told

> **Bugs of 9d21989: clients and departures.** A failure was announced for a few round trips, and is now repeated until each host has heard.

**How it showed.** A tester of the core killed or aborted a rank while its host's cable was down for 2 s. Long afterwards the other ranks still exchanged messages,
`weft_find_sender` polled for ever, and a receive waited out its timeout and blamed a sound host.

**Cause.** A failure was announced four times within 84 round trips, unacknowledged. After that a host learned of it only by addressing one that knew.

**Fix.** The daemon that announced it repeats it four times a second to each host that is not known to have heard (`FailureReminders`). With it goes a progress query, which a host answers with the abort once it knows.
That is the acknowledgement, so no packet is new, and daemons of 0.3.1 give it too.

**Test.** `test_a_failure_is_told_after_an_outage_to_ranks_that_do_not_ask`, for a cable and for a daemon that is down.

**Cost.** Three more packets for each host of a failed group. A silent host costs two packets a round, however many groups have failed, for up to an hour.

**Limits.** Reminders are kept in memory, 65,536 for each user.
The soak does not run them, since they are the daemon's.

**A second tester** failed 4,000 groups during an outage, twice. All were told within 8 s of its end, a sound group was not delayed, and the daemon grew by 2 MB the second time.

## A restart during the outage

The fix's author had noted that reminders ended with their daemon. A living rank gives the next one the failure again, but one that had died or exited counted as having left: its reason was lost, and ranks that did not wait for it were never told.

**Fix.** Each failure is also appended to a mapped file beside the socket (`FailureLog`), which is emptied once all hosts have heard. A new daemon fails those groups and goes on reminding.

**Tests.** `test_a_failure_is_told_after_an_outage_in_which_its_daemon_has_restarted`, and `failure_log_test.cc`.

**Cost.** 512 KiB for each daemon. After a restart, hosts that had heard are reminded once more.

**Limits.** The file holds about 5,000 failures of small groups, of all users together, and starts again when it is full. A rank whose record is lost, by that or with the disk, counts as having died while its daemon was down.

**A second tester** restarted a shared daemon with 3,000 unheard failures of a tenant, and all were told; of 7,000, the 1,959 since the file had started again. A killed rank and a damaged or unusable file held too.
The file outlives `weft down`, so for up to an hour an id that is wrongly used again in a new fabric in the same folder gets the old failure.
