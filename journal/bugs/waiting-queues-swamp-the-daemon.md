# Thousands of calls that only waited, each in its own queue, made another job time out

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_waiting_queues_swamp_the_daemon.py`. It took 24,000 tags, or some thousands of groups with a late rank. Once, calls among those ended with `WEFT_PEER_LOST` though nobody was lost.

**Cause.** Each queue repeated its own opens and queries, more often once answers were late, and one pass served all that were due. The link was also offered, for every packet, to each idle group and to each operation that had declined it. As for the wrong error: an early open is denied, and accepted when its operation starts. Acceptances leave before other control packets, so behind a backlog the denial arrives last, and the sender took it to mean that the receiver had forgotten the stream. That was shown in simulation; the one real case left no trace.

**Mend.** `Crowd` counts what waits, and beyond 256 each lengthens the pause of all. Senders with no answer are counted apart from those whose peers are late, so another job's lost open is still repeated at once. A pass serves 16 operations of a crowd, fewer than the driver sends packets between two passes. `Turns` keeps idle groups out of its line, in which the order is as before, and in a long line all but the first few that decline stand aside. A denial counts as a sign of loss only if it answers a later open than any that was accepted.

**Cost.** With 24,000 waiting operations, queries come every 5 s and not every second, if the timeout allows. The news of a rank that has left, and the end of a held timeout, can then take that long.

**Test.** `ACrowd`, `TurnsOfACrowd` and `ADenialThatWasOvertaken`.
