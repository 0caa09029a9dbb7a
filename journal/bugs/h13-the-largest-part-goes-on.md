# H13: one cut cable stopped all training

> **Bugs of 9d21989: PyTorch and Python.** Under torchft all replicas try the same hosts, and those outside the largest part stay away.

**How it showed.** Six replicas on hosts 0 1 2 0 1 2 took no step after one host lost its cable.

**The cause.** A replica chose whom to try by rank, found one other host, and took the job for one of two hosts. Nor would choosing by host have been enough: two hosts of a cut-off leaf reach each other.

**The fix.** All replicas try the same eight hosts at most, and share the answers through the store. Those that reach none of the largest part stay away until they do.

**Test.** `test_torchft.py::test_the_largest_part_of_the_job_goes_on`, with replicas placed in turn, and with a leaf cut off.

**A wrong guess.** The second test first cut two replicas off from two. They stayed away as they should, but torchft's lighthouse forms no quorum of only half of those that it hears.
So the largest part is now counted in replicas and not in hosts, and the test parts three from two.

**The cost.** Two exchanges through the store in each reconfiguration, each of a line for every replica. The survivors now wait the same second for a silent host as it waits for them.

**A second reader** tried to explain two tests that had once failed together, both before their first step. The one log that was kept showed a race. When no group can be formed, the all-reduce fails at once,
so a replica ends its step and withdraws its state before the others have copied it. They wait 60 s for it, and if they are half of the job, as at its start, the rest die of the lighthouse's timeout.
One answer that is a second late on a busy machine is enough, now that all replicas give up together. Why that run's groups were not formed is unknown.
After a failed roll call the replicas now wait for one another through the store, for one timeout at most. `test_a_job_starts_while_a_replica_is_cut_off` shows it.

**A tester of the clients** parted two of three replicas by two failed links, while both reached the third. Nobody stayed away, and nobody took a step: a replica counted as present if it reached any host of the largest part.
A part is now a set of hosts that all reach one another. A replica that misses any host of the largest stays away until it reaches one that it missed. `test_one_of_two_replicas_that_are_parted_stays_away` shows it.
The cost: if the host that it missed then dies, it stays away for the full ten minutes.

## A wrong MTU

**How it showed.** A tester of the clients gave one host a cable that drops only large packets. It answered every roll call, stayed in every quorum, and failed every step.

**The fix.** After a failed step, if the roll call finds nobody missing, each replica swaps 64 KiB with a replica of each host that is tried. A daemon answers nothing large by itself but a file, which would be left on its disk,
so the replica that stays away could not ask again. Instead the exchanges are left pending in the daemons, and it returns when one ends.

**Test.** `test_a_replica_behind_a_wrong_mtu_stays_away_until_that_is_mended`.

**The cost.** Three more rounds through the store after a failed step, and four more counters in every roll call. With such a cable the survivors lose about 2 s more than with a cut one, and `weft status` shows the pending exchanges.
A quorum with a replica of 0.3.1 makes no exchanges.

## A frozen daemon

The same tester saw a frozen daemon cost the others 13 s, and more later. `connect()` waits 10 s for it, so the others gave up the roll call first, and its replica never learnt to stay away.
It now answers after a second that it has no host (`test_a_replica_whose_daemon_is_frozen_answers_the_roll_call`).
In one run of 45 s under each fault, with a timeout of 5 s, the survivors paused once: for 9.8 s under the wrong MTU, and for 8.1 s under the frozen daemon. The replica was back about a second after the repair.

A second tester could break neither fix. Under a wrong MTU a survivor was killed, restarted, frozen and let finish, and daemons were restarted. No weights differed, and roll calls of 60 replicas on ten hosts named the right ones.

## What is not tried

Two hosts are not tried against each other if neither is among the eight.
