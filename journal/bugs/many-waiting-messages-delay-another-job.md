# One job's many waiting messages delay another job

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, and the test of full limits. It broke P77 and P117.

**How it showed.** Beside 12,000 to 40,000 waiting tags, another job's unreachable timeout of 2 s took 3.6 to 16 s. While 34,768 sends met their receives, another user's small all-reduce took up to 3.3 s.

**Cause.** It looked like a stalled daemon, but a profile was flat, and a trace showed the packet thread turning all the while. The other job stood in four queues that all jobs shared:

| queue | what the trace or a test showed |
|---|---|
| timers, 16 in a pass, the oldest first | They were up to 2 s overdue. That wait also counted as a stopped host, so it put off the unreachable timeout, and jobs were told that a sound host "was itself stopped" |
| the pause between opens, 200 us for each unanswered sender of the host | With thousands unanswered, another job's lost open was repeated after seconds |
| the outbox | 8,000 packets, or 0.3 s |
| the line of starved operations, which sends before all others | Thousands stood in it, and took every opening of the window to their peer. The other job's one packet waited 2.4 s |

**Mend.** A request names its client. Overdue timers take turns by user, client and group, and their wait for a turn is no stop. A client pauses no longer than if every other had as many senders as it has.
In a long outbox, packets of other clients than the one at its head get every other turn. A long line of starved operations gets only every other packet.
The daemon's own look at a group's calls was not bounded either, and ran in full for each message about a timeout. It now takes 256 calls in a pass, and such messages only bring it forward.

**What failed.** With the first of those mended, and then the first three, the 2.3 s stayed as they were. Turns in the order of the groups' ids let newcomers pass one that waited, which `ACrowd.DoesNotDelayTheRepairOfAnotherJobsOpen` caught.

**Cost.** Two lookups in a small map for each operation and stream. Up to 256 operations on a lane, packets and timers are as before. The crowd itself is no quicker.

**Result.** Beside the same 34,768 sends, the other job's slowest all-reduce took under 0.15 s, in one run on a machine with a load of 200.

**Tests.** `OthersCrowd`, of whose eight cases seven fail with the parts of the mend switched off, and `test_sends_that_each_wait_under_a_tag_of_their_own`, which is no longer expected to fail.
