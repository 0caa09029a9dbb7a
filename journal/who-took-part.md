# An answer holds only for the ranks that took part

> **Collectives and clients.** Ranks have incarnations, and a sender believes "completed" only of a stream that was accepted from it.

**The problem.** An outside review aimed at the edges of a group, and got wrong answers that 200,000
soak seeds had not. A host crashed, its rank came back with the old group id, and an all-reduce
returned success with a quarter of the sum wrong; sends returned success and never arrived. Ranks that
named different broadcast roots all succeeded, 19 times in 20 after a short blackhole. One cause lay
under both: an operation was known only by its group and number, and the record "operation 5 has
completed" answered whoever asked. The options that lost below were argued, not built.

## Telling a rank from its successor

- *Write used ids to the daemon's disk.* It gives the clearest error, at the join. But a host may come
  back with an old or an empty disk, and it puts a sync in every join.
- *Refuse ids that were drawn before the daemon started.* It needs clocks that agree, and it refuses a
  rank that is merely late.
- *Let rank 0's host admit each rank once.* It is tight, but two ranks could then not exchange a
  message before rank 0 had come or after it had gone, and 2,048 hosts would all call one.
- *Incarnations* (chosen). A rank draws a random number when it joins. Each host remembers the first
  that it sees from each peer, in its own ranks' memory, and fails the group on any other. The record
  is lost exactly when the data that it guards is lost, so no disk matters.

Remembering peers one by one left a gap: a rank and its successor might each reach different peers
first. So an operation sends no data until its first receivers have all accepted these ranks, once in
the life of a group. The successor has the same receivers, and one of them refuses it.

What remains is the case in which a rank and all of those receivers are replaced together. The group is
then refused as soon as any of them meets a survivor that knew its predecessor, and that can be too late. In soak seed 950028543 a ring's sum passed from host7 through host2 and host1
to host3. Then host7 and host2 lost power and came back with the old id and new input, while host1 was paused. The old sum reached the new host7, the new host2 accepted that host's bytes,
and host7 succeeded with its predecessor's input.

## The opening barrier

That seed was one in over a million, but real processes gave the wrong sum every time once we aimed at it: a rank that had put in 100 was told
that the sum was 4 (`test_neighbours_that_both_rejoin_get_no_sum_of_their_predecessors`). Only the last option below was built.

| option | verdict |
|---|---|
| Grant nothing until one's own receivers have accepted. | It then takes three neighbours instead of two, and a leaf that loses power has 32. Any rule about neighbours has this fault. |
| Have every host accept a rank before it first sends. | Tight, but it takes a new message between every pair of hosts, with its own repeats and its own part in naming a culprit. |
| Add up a digest of who met whom beside the data, and succeed only if it cancels. | Tight, and it delays nothing. It needs a second reduction inside every first operation. |
| **Begin every group with an ordinary barrier, and start nothing else until it has succeeded.** | Tight, and the transport does not change. |

**Why it is tight.** Suppose that a rank's bytes have left it. Then it has passed the barrier, so every host had sent a token, and a host sends none until all of its
receivers in the barrier know its incarnation. A successor can therefore send a token only if all of those receivers have been replaced too. The same holds for each of them,
and the barrier's streams lead from every host to every other. So a successor passes only if no host is left of the old group, and then none of its bytes are left either.
Two hosts need no barrier: the one that is left knows the other.

**The price** is log2 N one-way trips, once for each group, and that no rank finishes a group's first collective before all have called it. Sends are not held up.

**The soak does not run the library,** so its groups have no such barrier. We left it so, since it then tests the transport's own guards, and seed 950028543 still shows their limit.
Simulated steps are without it too, as the steps of a job that has been set up are. Runs on real processes pay for it in their first step.

**What that first step pays** is more than we expected. These are first steps over their ideal, on a VM of 32 cores, with the three variants of `2dc452f` in turn.

| | `run-healthy` | `run-half-down` | `run-crowd` |
|---|---|---|---|
| no barrier, which is unsafe | 1.12, 1.15, 1.17 | 1.11, 1.12, 1.12 | 1.21, 1.17, 1.17 |
| dissemination with a radix of 4: half the rounds | 1.13, 1.13, 1.16 | 1.19, 1.20, 1.19 | 1.24, 1.26, 1.27 |
| through each leaf's leader: a seventh of the streams | 1.15, 1.09, 1.09 | 1.18, 1.21, 1.18 | 1.29, 1.24, 1.29 |
| **dissemination with a radix of 2,** on another such VM | 1.16, 1.16, 1.14 | 1.17, 1.20, 1.21 | 1.33, 1.26, 1.26 |

A barrier costs about 0.07 where links are dead from the start or 2,048 hosts share a machine, and leaves the crowd little room under 1.3. We guessed first that its rounds were the cost, and then its packets.
Neither cure gained clearly where it mattered, so the simplest barrier stayed. Running it before the first step's clock starts would hide the cost, but the scenarios' contract sends nothing before a step is released.

**What it uncovered.** An old test, of a cable at 5% of its rate, failed as soon as any operation came before its own: [probes shut the data out](slow-cables.md).
And data now starts late enough to meet [news that was late](verdicts-under-adverse-timing.md#news-that-met-other-dead-links).

## Believing "completed"

The first plan was to keep each operation's fingerprints in the completion record. That is a record
for every stream, 2,047 of them in an all-to-all. The sender can supply the proof instead: a receiver
cannot finish a stream that it never accepted, and it accepts one only after comparing fingerprints and
incarnations. So the sender notes "accepted" in its ranks' memory before it sends a byte, and takes
"completed" as an error without that note. The record needs only the receiver's incarnation.

The fingerprint now also covers which bytes of the tensor lie where in the stream. The two ends cut a
stream into ranges differently, so the digest is a sum whose terms cancel at each cut.

## Remembering that a peer has finished

A sender that restarted opened every stream again, and timed out on a peer that had finished, left and
restarted too. It now notes "finished" beside "accepted". That leaves the peer whose last
acknowledgement was lost just before its daemon died and its ranks exited.

- *Confirm the acknowledgement before reporting success* costs every operation a round trip.
- *Linger in `weft_group_destroy`* costs a packet for each stream, and blocks while the daemon is down.
- *A log on the disk* puts a write on the packet thread.
- *A ring of 4,096 successes in a mapped file beside the socket* (chosen) costs four stores. It
  outlives the daemon and its state directory, but not the machine. If the power fails just then, the
  peer gets an error, which is what a lost host costs a group anyway.

`tests/system/test_api_identity.py` has a test for each case. All nine fail at `fcc8199`.
