# H2: a rank that left hung every other host

> **Bugs of 9d21989: clients and departures.** A departed rank's host answers for it, and whoever waited fails the group for all.

**How it showed.** A PyTorch rank that ended by `sys.exit`, Ctrl-C or `finally: destroy_process_group()` left its groups in good order.
The other hosts then waited in the next collective for the whole timeout, 33 minutes by default.

**The cause.** Only the rank's own daemon heard of it, and looked only at operations of its own ranks. It answered other hosts' opens
with "not submitted", and their queries not at all.

**The mend.** The transport keeps the ranks that have gone (`src/core/transport/departures.h`). It answers an open or a query for an operation
that needs one of them, and that has not succeeded there, with a progress report that names the rank. The asker fails the group, which is announced to
every host. An operation that had succeeded is answered as before, so ranks that are still finishing are not disturbed. A receive sends no open, so roll calls
are now at most a second apart. `weft_find_sender` has no operation, so it asks after the first rank that may remain, and fails once none does.

**What we did not do.** Telling every host at each departure is 16,384 times 2,047 packets at the end of every group, and those that are lost would still
need the question. Nor could the hearer act on it: only the rank's host knows whether an operation is one that the rank has finished.

**A wrong guess.** Our first test had one rank of four enter an all-reduce, and expected it to fail. It was waiting for a live rank that had not called,
and asked nobody else. It fails as soon as any host waits for the departed one.

**Tests.** `tests/system/test_departures.py`.

**The cost.** An idle operation with a timeout above 8 s asks its peers each second, and not eight times in its timeout. A progress report may have two more bytes.
A daemon of 0.2.0 drops such a report, and times out as it did before. The records take up to about 1 MB.

**A second reader** tried for a false report: 244 groups of six ranks on four hosts, each rank leaving the moment that it had finished, under 10% loss, 92 of them among 57 kills of daemons,
on one lane and on two. None failed. 4,000 idle receives took 3% of a core. The record of departures is bounded:
[H12](h12-nccl-and-a-peer-that-is-gone.md) says how.
