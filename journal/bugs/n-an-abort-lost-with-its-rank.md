# An abort was lost if its rank left during a restart

> **Bugs of 9d21989: clients and departures.** The library kept only the successes of a group that it had left.

**How it showed.** A tester of the core aborted and destroyed a group while the daemon was down. The peers got `WEFT_PEER_LOST`, with no reason.

**Cause.** Of a group that it had left, the library kept only the successes. The next daemon took the rank for an orderly leaver.

**Fix.** It keeps the failure too. For such a group it joins, aborts and leaves again, which daemons of 0.3.1 also understand.

**Test.** `test_an_abort_keeps_its_reason_if_the_rank_leaves_while_its_daemon_is_down`.

**Cost.** Each restart announces again the failures among the groups that a client left last. A client that disconnects before a daemon is back can still give no reason.
A second tester measured the first: with 256 such groups of 16 hosts at 10 Mb/s, a sound group waited 0.85 s for a restart, and 0.22 s in 0.3.1. The fix held with daemons of 0.3.1.

## Disconnecting before the daemon is back

**How it showed.** A tester of the core aborted and disconnected while the daemon was down for 1 s. The group did not fail.

**Fix.** Disconnecting waits for a daemon that is down, until 5 s after the abort or the group's timeout, whichever is less. The test is `test_so_it_does_if_the_rank_disconnects_before_the_daemon_is_back`.

**Cost.** A process that aborts with no daemon exits up to 5 s later.

**Still open (F26).** A longer outage loses the abort. Waiting for the whole timeout would keep a crashed PyTorch job on a host without a daemon for half an hour.

**A second tester** found that a Python script that keeps a shared array still lost its abort in an outage of 1 s, since it never disconnects.
Now `weft_prepare_exit` waits likewise. The test is `test_a_process_that_ends_without_disconnecting_waits_as_long_for_its_abort`.

## A log that the next daemon reads (F26)

The reason must outlive both processes, so the client has to write it to a file. Clients could write to none of the six beside the socket.

| option | verdict |
|---|---|
| wait longer | any bound is too short for some outage, and too long for a crashed job |
| take every rank that vanished for one that aborted | fails groups whose rank left in order, and loses the reason |
| let clients write to `presence` or `failures` | tenants could erase each other's aborts, and read their groups' keys |
| a file for each user, beside the socket | a tenant could fill the daemon's disk through it |
| the same, but a tenant's is a link into `/dev/shm` | chosen |

The daemon passes the file with its welcome. The library appends every abort, since a frozen daemon may die with one unread in its socket. When the ledger finds
that a rank went unseen, the daemon reads the logs and hands that group's failure to the reminders. The wait of 5 s is gone.

**Cost.** One descriptor for each client, four system calls for each abort, and 4 MiB at most for each user. The others hear about 0.75 s after the daemon is back.
This log is not synced: [another](power-cut-forgets-outcomes.md) outlasts a power cut.

**Tests.** The two tests of the wait are replaced by three in `test_departures.py` and one in `test_tenants_aborts.py`, in which the daemon returns only after the client has gone.
The old script in `tests/open_bugs` counted on the wait: without it, it asks the other ranks 4.3 s into an outage of 7 s, when nobody can know yet.
