# Steps with one outcome

> **Collectives and clients.** The library's half of going on without a host: daemons vote for busy ranks, and newcomers carry tickets.

**The problem.** `src/core/membership/` gives a failed group one successor. Applications still need a way to ask for it, a step that ends alike on all survivors, and a way back in.
All rules of the vote stay in the core. The daemon's `VoteRequests` only carries requests, and the library's `Lineage` and `make_step` only follow decisions.

| question | options | chosen |
|---|---|---|
| a rank that is not in the step when its group fails | Its host says "wait" until it calls. Or its daemon votes for it | The daemon votes, with a count of steps that the library keeps in shared memory. A barrier can pass on some ranks only, and those may then wait for the others in another group, or for the testbed's next release: sound hosts would be left out. A count that is too low is safe, since the daemon reads it only after the group has failed, and the rank raises it before its barrier. A host that the failure blames gets no such vote, or a stuck rank would cost three timeouts and not two |
| the handle after a step | A new one, as from `weft_group_shrink`. Or the same | The same. One step may pass through several successors, and can fail in the last |
| naming a newcomer | Its host alone, and then a plain join with the new id. Or a ticket with its incarnation | The first was written and dropped: two processes could take one place, and the second would not know the first's promises |
| dropping single ranks | A vote. Or a subset | A subset. PyTorch's `shrink_group` may drop a majority, and those dropped do not call |
| ranks that make different calls | Go by the error's code | Codes differ between ranks, and one outcome is needed even then. All vote, and give up after two successors that lost nobody and finished no step |
| no majority after the sums | Drop the results | The step may stand later, so a three-way partition in the barrier would exclude everybody. The results are copied, on that path alone |
| Ctrl-C in Python | A callback in the C API. Or a thread | A thread for each call from the main thread; an interrupt aborts the group |

**Mistakes.** A rank's record was freed when it left, but a daemon now writes votes there until it has read that. `set_timeout` did not reach the count's timeout,
so a test with 0.5 s waited for 100. Reading a decision first linked the wire and the transport into libweft.

**Faults at each packet.** `tests/system/vote_faults.c` strikes a daemon at the nth packet of a vote: 13 moments of the proposer and 3 of a follower, for a kill, a pause and a cut, both short and long.

## Figures

On 32 cores. In the third run the machine's cores waited 122 s for their host's.

| seed | run-survivors: longest step, p75 | with two planes and two groups | rank 0 of 8 killed: median, worst |
|---|---|---|---|
| 32287 | 1,713 ms, 1.098 | 1,718 ms, 1.161 | 17, 25 ms |
| 3902 | 1,714 ms, 1.103 | 1,710 ms, 1.155 | 16, 20 ms |
| 10422 | 1,712 ms, 1.096 | 1,721 ms, 1.334 | 25, 32 ms |

The first scenario with planes cut only one of host22's two cables, so that host rightly stayed. It now cuts both: seeds 32750, 24338 and 30966 give 1,705 to 1,735 ms, and 1.15.
Of the 1.71 s, the first 0.5 s go to the sums that can still advance without the lost host, since the timeout counts from the last progress.
A step of 1 KiB from Python's main thread takes 2.7 times an all-reduce. On links of 25 Mb/s the vote alone takes 0.67 s, which is its least number of rounds.
