# An abort was lost if its rank left during a restart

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
