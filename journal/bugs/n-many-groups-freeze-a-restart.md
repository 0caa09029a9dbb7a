# Many groups freeze a restart

> **Bugs of 9d21989: clients and departures.** Each join walked all groups, and after a restart all ranks join at once.

**How it showed.** A tester of the core gave a daemon 6 idle clients of 4,096 groups each, and restarted it. Every client then failed, since the daemon was silent for 10 s.

**The cause.** Each join of a new group walked all groups to find the idle ones, and after a restart all ranks join at once. Each look for timeouts, and each report, walked them all too.
Besides, a host remembered the outcomes of only 8,192 groups, so what the clients told the new daemon pushed out what they had told it first.

**The fix.** The table lists apart the groups that have no rank present, and those that have operations, and walks only these.
The outcomes of a group are kept for as long as the table holds it. The limit of 8,192 counts only the others.

**The tests** are `tests/system/test_many_groups.py` and `Outcomes.ForgetsNoGroupWhileItIsKept`. Making those 24,576 groups took 69 s and now takes 2 s, and the restart costs 0.2 s of processor.

**The cost.** A join of a new group takes each lane's lock once. Each lane holds a few hundred bytes for every group that has ranks.

## F24: joins that outlast a timeout

The same tester found that the joins still cost 8 to 25 µs each, and that a client's ping waits behind its own. With 64 clients of 4,096 groups that took 6 s on a busy machine, and a timeout of 1 s ran out.

**The fix.** The daemon counts the messages that it reads, in the client's memory, and a daemon whose count moves is not frozen. To move the heartbeat instead would hide a daemon that always dies before it has read them all.
It also accepts up to 32 clients in a turn. It took one, and each turn is longer than the last while joins are read.

**The test** is `test_a_daemon_that_reads_a_clients_backlog_is_not_frozen`. **The cost** is one more word in the client's memory. Peers on other hosts still count this time against their own timeouts.

## H12: a full ledger

The ledger of ranks had 8,192 places, and noted no further rank while that many were present. A place for each promised rank would take 40 MiB for every daemon.

**The fix.** It grows by files of 8,192 places (`ranks.1` and so on), rather than keep fewer than 8,192 ranks that have gone. A new daemon keeps every departure that it finds there.
It reads all but the first four between its other work. Read at once, the entries of 260,000 ranks kept it from its clients, which is F24 again.

**The test** is `test_a_restart_remembers_who_left_however_many_ranks_are_present`.

**The cost.** 320 KiB for each file, which is made on the packet thread and never removed. A busy host soon has two. If the disk refuses one, the ledger behaves as before. Older daemons read only the first, which is safe.
