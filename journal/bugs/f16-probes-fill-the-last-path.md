# Probes fill the last path

> **Bugs of 9d21989: health and steering.** Probes filled a last path that crawled, and data got none of it.

**How it showed.** With one spine blackholed and the other's link at 2%, over 90% of that link's bytes were probes, and a transfer timed out.

**The cause.** Probes have priority, and their budget is a share of the host's link. Their returns clock them only until they are given up. They paused only for the host's own cable.

**The fix.** `ReturnMeter` also pauses them when they come back far apart and after they were given up.

**The test** is `LinkTrouble.ProbesLeaveRoomForDataOnALastPathThatCrawls`.

**The cost.** The pause holds all of that host's probes, so its other verdicts may come later; that was not measured by itself. Transfers complete, but slowly: one that needs 3 s took 23 s at first, and then 8.

**A second reader** read the change and found no fault. A second failure during the pause was not tried.

## The second mend

**How it showed.** At `5d305c8` the outside check's `crawling_last_path` still ran out its timeout of 10 s now and then. Simulated with three hosts a leaf, it did on 25 of 40 seeds.

**The cause.** Probes still took nine tenths of the link. Each host allowed itself a quarter, and six were probing. And any probe that came back on time, round another loop, ended the run that `ReturnMeter` looks for.

**The fix.** `LastPathGuard` keeps an account for each cable, which only overdue probes touch, and shares the quarter among the leaf's hosts. It acts only while some leaf has at most one path left.
None of the 40 seeds fails, and a step that needs 1.3 s mostly takes 2 to 4.

**The test** is `SurvivingPath.IsNotFilledByTheProbesOfManyHostsIfItCrawls`.

**The cost.** Verdicts come later on a cable whose probes cross that link. On one seed the other spine's blackhole was named after 6.9 s.

**What failed.** [Urgent copies](f15-restart-behind-a-crawling-cable.md) alone left 10 of the 40 failing, and the rest took up to 80 s a step.

**The soak then found** that the guard held the probes of any crawling cable once some leaf had a last path, even by another cable. In seed 3486 with three lanes, a link that crawled and dropped large packets
so got no verdict. Only a cable that some leaf has no way round is now guarded (`Soak.HoldsBackNoProbesOfACrawlingCableThatIsOnNoLastPath`).

## The third mend, in part

**A second tester** ran the original case five times on processes, and it passed. So did two crawling paths beside a blackhole, and a drain of the other spine.
But if the other path drops only large packets, a sum with a timeout of 4 s mostly failed, and narrowing the guard made that worse:

| timeouts | 0.3.0 | before the guard was narrowed | since |
|---|---|---|---|
| on processes, on shared cores | 8 of 8 | 5 of 11 | 11 of 12 |
| simulated, of 30 seeds | 30 | 4 | 16 |
| the same, if the other path drops only the data class | | 0 | 2 |

**The cause.** Until probes convict the other path it counts as a way round, so the crawling cable's probes were not held. A trace showed them taking all of the link for seconds.
That verdict is late for the same reason, since some of its detours wait in that queue.

**The fix.** The guard also acts, whatever the labels say, on probes that come back later than `probe_patience`. So the hold on a link at 9%, as in seed 3486, ends as soon as its queue is shorter than that.

| simulated timeouts, of 30 seeds | 0.3.2 | now |
|---|---|---|
| the case above | 13 | 0 |
| the wrong MTU is at the far end of its path | 16 | 0 |
| the link crawls at the near end | 25 | 0 |
| three spines, two with a wrong MTU | 28 | 0 |

**The test** is `SurvivingPath.IsNotFilledByProbesIfItCrawlsBesideAWrongMtu`.

**The cost.** A link at 2% is failed later, also where the other paths are sound. With two spines at 40 Mb/s that took 10 s and not 3, and 100 steps meanwhile took 10.8 s and not 8.0.
With four spines at 100 Gb/s it took 8 ms and not 5, and the steps a quarter longer. The transfer over the last path still takes 8 to 11 s, where the link's rate would allow 1.3.

**What failed.** To guard every cable that has only one way round doubled the time to a verdict on a link at 9%, and does nothing for three spines. To guard a cable once it has a verdict left 4 to 14 of the 30, and
to wait for twice the patience, or to give probes half of the link, up to 8 of 40.

Two earlier mends failed too. To guard also a cable whose own path has failed, while only one other is left, brings the 16 seeds back to 4, but seed 3486 breaks *detection* again.
To do so only if that path is labelled too slow keeps seed 3486, but leaves 15.

**Still open.** On processes the sum timed out in 1 run of 9. Their round trip is longer, and so is the patience. Simulated with their settings, 11 of 180 seeds time out, and 113 did in 0.3.2
(`tests/open_bugs/crawling_last_path_beside_a_wrong_mtu.py`). The likely cause, by reading: the crawling link is labelled failed, and a search may take such a path only after 192 round trips, which there is more than the timeout.
To hold probes from 6 round trips on left 2 of the 180, and from 3 on left 1. But a crawling link beside a sound one then mostly had no verdict after 12 s, so that was not kept.

**A second tester** slowed a link to 1, 2 and 4% on processes, with three spines at 40 Mb/s. No step failed, and both the verdict and the link's return came within a second of 0.3.2's.

## The fourth mend: urgent copies

**How it showed.** Direct plans (W30) timed out here far more often than the ring.

**The cause,** from packet traces. Small tail probes cross the path with the wrong MTU, so what waits in the crawling queue is declared lost, and that queue fills with needless repeats.
A direct plan sends inputs and results as two streams, and the results then wait for longer than the timeout behind repeats of inputs that have long arrived.
Urgent copies exist to pass such a queue. But they took the paths in use, and the crawling path had been suspended or failed, so nearly every copy went to the wrong MTU.

**The fix.** After a copy is lost, the next takes the path that last delivered data. The options differ in whether that may be labelled failed:

| timeouts in 200 seeds, ring / direct | links of 1.5 ms | 0.2 ms, wrong MTU at the far end | at the near end | three spines |
|---|---|---|---|---|
| before (the ring as at `13b49423`) | 10 / 77 | 0 / 17 | 0 / 3 | 6 / 3 |
| only if the paths in use have failed too | 2 / 22 | 0 / 7 | 0 / 2 | 3 / 2 |
| **also if it delivered when already labelled** | 1 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| always | 0 / 0 | 0 / 0 | | |

The last was not taken: it would put data on a link that has just died, whenever a stream stalls for another reason.

**The test** is `SurvivingPath.CarriesUrgentCopiesIfItCrawlsBesideAWrongMtu`.

**Still open.** The two seeds that are left were not traced. The needless repeats are still sent, so the median step in the first column takes 13.5 s direct and 8.0 by ring. Nothing was measured on processes.
