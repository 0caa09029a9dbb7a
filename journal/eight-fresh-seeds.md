# Eight fresh seeds

> **The two drivers.** What broke those seeds, five mends, and what stays open.

**The problem.** [Eight of 200,000 seeds](last-checks-of-0.4.md) failed, where five are allowed. Each was traced with `weft soak --replay SEED --packets`. Times are in round trips.

## Mended

| seed | cause | mend | test |
|---|---|---|---|
| 810049871, 441759383 | On a choked link, an acknowledgement's leaving counts as progress. In the first seed one left 40 after its data, into a dead leaf, and put the timeout off by that long. | It counts only up to when its sender was last heard. One that waits for it keeps asking. | `ChokedLink.MakesNoProgressByAcknowledging...` |
| 810180332 | A restarted peer believed nothing until its challenge had a response. Any waiting notice cut a repeated response to one copy, and six of seven took a dead spine. | Responses overtake notices, so only a waiting challenge or response cuts it. | `RepeatedResponse.*` |
| 810040919 | A host that started caught up from one whose leaf had just come back, and which had missed the same verdicts. | A host whose own cable is held to be blackholed gives its table, but does not say that it has caught up. | `GossipTest.AHostThatStartsDoesNotCatchUp...` |
| 810129162 | Fast and routine probes share one round of turns. So the monitor after a fast one took nearly all routine probes, and the host's own cable never had the 1,700 that clear it. | A host's own failed cable gets routine probes first. | the seed |
| 700116911, 700147276 | An urgent copy may take a failed path that has delivered since its verdict. That is for a crawling path, but these were lossy or flapping, which broke *reaction*. | Only if that delivery had queued for over a round trip. | the seeds |

**Cost.** On a slow cable, a repeated challenge or response takes a small packet for each path. A host that hears only from hosts that were cut off starts ten round trips later.
During its own cable's probation, a host's other routine probes wait. No format changes. The first 16 worlds kept their slowdowns to three places.

**The mend of responses is not shown to lower the rate of failures.** It changes many runs with a restart. It made 700055257 name the wrong host, and 900965394 fail again, and neither was traced anew.
Of 4,920 seeds with a choked cable and timeouts cut to 60%, three failed without it and two with it.

**Not done.** A round of turns for each rate would be fair to every monitor, but changes any run with three of them. Uplinks can still starve in this way on one host, and are then left to the leaf's others.

**What failed.** The urgent copy's exception was tried with three tests of a crawl, on sums over a last path at 2% beside a wrong MTU, by two-level:

| the path | timeouts | before |
|---|---|---|
| is labelled too slow | 5 of 200 | 1 |
| queued for longer than a full buffer | 7 of 400 | 2 |
| **queued for longer than a round trip** | 2 of 400 | 2 |

## The checker missed a daemon's run

In 810133843 a daemon started at 66.6 and was frozen at 66.7. Its ranks gave up a timeout later, as the rule of *nothing hangs* allows: they count from when their daemon stopped running.
But the checker looks twice in a round trip, so it counted from the stop before, at 54.5. It now also looks when a daemon starts. The rule and its limits are the same, and the product is unchanged.

## Still open

| seed | cause |
|---|---|
| 810064474 | A cable keeps 0.6% of its rate, and three sends share it, [as in older seeds](bugs/f21-known-soak-seeds.md#still-open). The data of the one with the short timeout leaves third, and would arrive three round trips too late. |
| 810117588 | A peer loses power, and its new ranks make the group's second call without the first. It so seems only busy, which weighs an eighth. The host that gives up was itself away for nearly half the timeout, and names itself. To keep a busy suspect across restarts did not help. |
| 810189202 | An all-to-all of 24 hosts crosses one spine with buffers of 4 KiB. No fault drops a probe, so control packets seem to overflow the priority queue. Why the rule for full queues does not apply was not traced. |
| 700004999 | It breaks *patience* by under a round trip. News of progress passes about nine jittery hosts of a ring, and each dates it a little early. |

## Finding more

A fifth of the seeds have an outage or a short timeout. A scratch build ran only those, and only until that work had ended, which covers 700 seeds a second on four cores.
Of 200,000 from 700,000,000 four failed: the four above whose numbers begin with 700. That run had every mend but the last, and it does not test *healing*.
