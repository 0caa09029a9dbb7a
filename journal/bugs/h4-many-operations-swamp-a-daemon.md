# H4 and H5: many operations swamped a daemon

> **Bugs of 9d21989: the transport.** Each packet, query and poll cost a look at every waiting operation, under every lane's lock.

**How it showed.** With no fault, 8 ranks that each had 500 to 1,024 messages waiting kept a daemon busy for good, and other jobs on its host failed. With lanes, 8,000 large sends froze it for over ten seconds.

**Cause.** Every waiting operation sent its own opens and queries, and every query, warning, timer and packet then walked all operations. With lanes, most of those walks took every lane's lock for each operation.

**Fix.**
- Only the first 16 operations of a queue are under way. The rest have no packets, timers or slices. One with a shorter timeout than its predecessor started anyway, to watch that timeout (but see the last section).
- Timers are kept in order, and only the queues that are due are looked at. Warnings are kept once for each group. A query looks at 32 operations at most for a culprit.
- The line for the link passes over operations with nothing to send, and over all but four that wait for the same window. They keep their places.
- Side lanes post their progress, so nobody stops them to look. A pass over timers, news or a client's messages stops each lane once. A report looks only at the six operations that it lists.

**Tests.** `ManyOperations.*` counts packets and locks on 1, 4 and 8 lanes. `tests/system/test_many_operations.py` runs 8 ranks of 1,024 beside another job.

**Cost.** A stream of tiny messages between two ranks has at most 16 in flight, so it may be slower; speed was not measured. `weft status` does not list operations that are still queued.
An open for a queued operation gets the answer that already meant "put off", so the wire format is unchanged.

**What is left.** Thousands of queues, each with a waiting operation, still send opens and queries in proportion. That was tried only with 512 queues, in simulated time. A poll still reads one time from each operation under way.
Soak seed 44 of `--disputes --lanes 3` failed *completion* with this change. A send's slices got no packet out of a host whose link was choked by control packets, while its first lane's did. Such opens now [go out of turn](f21-known-soak-seeds.md).

**A second reader** traced that seed on the draft of this change that failed it. On a link at a tenth of its rate, a side lane sent one open in about nine round trips, oldest first. The send's was about the twentieth,
and left after 177 round trips, with a timeout of 99. Only the data of a starved operation goes out of turn, and not its opens, which was so before this change too. The seed passes on the final commit by chance,
and 5,700 seeds of that draw showed no other like it, so no script shows it.

No deadlock was found. With one operation of a queue under way in place of 16, 3,000 seeds of five draws passed, as did the system tests of progress, departures, slow cables and the budget for schedules.
On processes, queues 120 deep came through restarts with one lane and three, with mixed timeouts, and with half the daemons of 0.2.0. A departure ended all 150 operations that were left in a queue within about a second.
By reading, a pass takes the lanes' locks in ascending order, and nothing in one waits for a lane's thread.

One small thing remains. A check that offered the link to all that the line had passed over found no data among them, but did find tail probes: that of a paced all-reduce waits for the operation's next packet or timer if the pace held it back.

## Timeouts that are long and short by turns

**How it showed.** The second reader found that such a queue had every short operation under way, since each was compared only with the one before it. So had a queue whose timeouts fall steadily, as they do
towards a deadline. With 16 ranks of 1,024 such sends, another job ran 10 to 15 times slower.

**Fix.** An operation asks after progress often enough for any request behind it whose timeout is at least three quarters of its own. Only a shorter one starts out of turn, so a tenfold range of timeouts adds
eight at most. A queued request now has a timer, which sends nothing. If it runs out, the operation before it with the shortest timeout names the culprit. When that one ends, the queue is searched for the next.

**Tests.** `ManyOperations.CostNoMoreWhateverTheirTimeoutsAre` fails without the fix. Three more check that no timeout is hidden or cut short.

**Cost.** A timer for each queued request. The error of a request that times out while queued describes the operation before it. Where timeouts only ever rise, each end costs a pass over its queue.

**A second tester** found that a queued request's timer ignored `weft_hold_timeout`: a held send of 4 s behind twenty others of 5 s failed its group after 4 s. It now asks, and a send whose timeout is shorter than
that of all under way before it does so once a second, to see the hold end (`LetOneBehindThemHoldItsTimeout`). Queues 120 deep with five timeouts came through 244 kills, on two lanes and beside daemons of 0.3.0.
Under six faults a queued request timed out on time, and blamed the same host as in 0.3.0. In one, a cable that drops only large packets, both releases named a peer that was only waiting. That is [still open](f21-known-soak-seeds.md#still-open).
