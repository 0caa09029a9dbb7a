# W17, W18: the roll call

> **Bugs of 9d21989: plans and groups.** A rank that came back was accepted if it used the other kind of operation; the soak never ran the rule that keeps it out.

**How it showed.** A rank that had only sent messages was lost with its daemon. Its successor joined under the old group id, and its all-reduce succeeded on all ranks.
The other way round, a successor's messages were delivered to ranks that had summed with its predecessor. Apart from that, soak seed 950028543 gave a wrong sum:
only [the opening barrier](../who-took-part.md#the-opening-barrier) prevented it, and the soak's groups had none.

**The cause.** A rank remembered one word for each host, for collectives, and one for each rank, for messages. They were never compared, and could not be: the first stands for all of a host's
ranks together, and only a collective's neighbours ever see it.

**The fix.** The opening barrier is now a roll call, on two hosts as well as on more. (On one, the daemon shows the ranks to one another.) It is an all-reduce of a vector in which each rank has put only its own incarnation. Before it succeeds on a host,
the daemon writes the result into each rank's words for messages, and fails the group if one holds another value. Every host's input reaches every other, so the barrier's proof holds for it too.

Only the hosts that knew the predecessor notice. The others pass the roll call, and in a broadcast the root and the hosts near it could then succeed. So a first collective that is a broadcast, a gather or a permutation
also runs a barrier's streams, beside its own. Every other kind needs all hosts anyway.

The rules are in `core/collective/opening.h`, and the library, the daemon and the simulated applications all call them. In the soak, every group whose ranks come back now has a roll call (but for those of `--disputes`, which test the sponsors), so those seeds
run differently, though nothing else is drawn. Other groups go without, and go on testing the transport's own guards. The checker of participation now also judges that no host leaves a barrier before all have called it.

**Options that lost,** by argument. An all-gather sends a packet for every rank, since each range begins a packet. A second barrier after the roll call would double what every first step pays.
Summing what each rank believes of the others lets all hosts see a conflict at once, but misses a predecessor that is met after the belief was sent.

**Tests.** `test_api_roll_call.py` has both directions on one, two and eight hosts. `roll_call_test.cc` has the seed.

**The cost.** Groups on two hosts now pay one small all-reduce, once, and their first collective counts as two requests. The roll has 8 bytes for each rank, and above 512 ranks it takes twice the barrier's rounds.
The effect on a first step was not measured. The library needs a daemon of its own release, and all ranks of a group need libraries of one release. A daemon still serves the older library, with the older guarantee.

**A second reader** ran libraries and daemons of both releases together. Groups with libraries of both kinds on several hosts always failed with a mismatch, and never gave a result. Two things broke, and a test had both until 0.4.0 refused older peers:

- The daemon added the barrier's streams to the older library's first broadcast too, which a daemon of 0.2.0 does not. So a job that formed a group during an upgrade failed. The library now asks for them with its call.
- A daemon of 0.2.0 dropped the new library, whose error then said to form a new group. The daemon now notes in the client's memory that it takes roll calls, and without that note the group fails with the remedy.
