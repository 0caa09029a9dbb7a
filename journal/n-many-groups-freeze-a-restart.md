# Many groups freeze a restart

**How it showed.** A tester of the core gave a daemon 6 idle clients of 4,096 groups each, and restarted it. Every client then failed, since the daemon was silent for 10 s.

**The cause.** Each join of a new group walked all groups to find the idle ones, and after a restart all ranks join at once. Each look for timeouts, and each report, walked them all too.
Besides, a host remembered the outcomes of only 8,192 groups, so what the clients told the new daemon pushed out what they had told it first.

**The fix.** The table lists apart the groups that have no rank present, and those that have operations, and walks only these.
The outcomes of a group are kept for as long as the table holds it. The limit of 8,192 counts only the others.

**The tests** are `tests/system/test_many_groups.py` and `Outcomes.ForgetsNoGroupWhileItIsKept`. Making those 24,576 groups took 69 s and now takes 2 s, and the restart costs 0.2 s of processor.

**The cost.** A join of a new group takes each lane's lock once. Each lane holds a few hundred bytes for every group that has ranks.

**Still open.** The joins still cost 8 to 25 µs each, and a client's ping waits behind its own. With 64 clients of 4,096 groups that took 6 s on a busy machine, and a timeout of 1 s ran out (F24). 256 such clients were not tried.
To move the heartbeat with each join would hide a daemon that always dies before it has read them all, so the library needs a second sign, which puts off only the verdict "frozen".
The ledger of ranks has 8,192 places, and notes no further rank while that many are present (H12). A place for each promised rank would take 24 MiB or more for every daemon, so it must grow on demand.
