# One budget for probes

> **The two drivers.** Probes take a sixth and are no slower. What an ablation of health showed, and why few mechanisms went.

**The problem.** Full-size probes took a quarter of the prober's link, which alone [broke 1.3](bugs/t8-probes-and-the-slowest-host.md). A sixth had been tried, and made verdicts too slow.
Three more mechanisms kept probes from filling a crawling link.

## A sixth, and no slower

The case is that of `Performance.ProbesOfALossyLinkLeaveTheProberEnoughForItsData`, with six steps and 24 seeds. Each row adds to the one above.

| | worst step | onset to last packet, ms: mean, worst |
|---|---|---|
| a quarter | 1.38 | 10.5, 23.7 |
| a sixth | 1.25 | 12.8, 30.9 |
| probes leave a loop that has made its case, and a direction that loses no data; a heavy loss stays heavy until it halves | 1.25 | 11.6, 22.7 |
| evidence stays fresh for 4,000 packets' time, where 100 round trips are less | 1.25 | 10.4, 19.1 |
| **without that hysteresis** | 1.25 | 10.2, 17.7 |

The hysteresis failed cables that lose 0.3% in 4 runs of 6, and took `sim-faint-loss` to 1.31. It is in the history, as "Hold a reported loss to be heavy until it halves". Without it that happened in 1 run of 6, against none of 3 before.
**The cost:** 3% of bit errors both ways, on a full link at 25 Gb/s, are left after 6.1 ms in place of 5.0 (30 seeds).

## One rule for crawling links

`ProbeBudget` charges probes that return from a queue for the time that they took. It replaces `ReturnMeter`, `LastPathGuard` and the timing of each probe's departure.

- If any overdue detour may hold its cable's probes, a slow link elsewhere hides a lossy one for 28 ms.
- If a cable with a way round is not held at all, its queue spoils the trains that end a probation, and a crawling link comes back into use.
- If a cable is held as long although data has a way round, a blackhole goes unfound in `Soak.HoldsBackNoProbesOfACrawlingCableThatIsOnNoLastPath`.
- If no detour may, other cables' detours fill a last path, and two tests of `SurvivingPath` time out.

So a detour counts only once it is later than all patience. The trains of `HostCableMeter` still pace themselves, outside this budget.

## Sound links that were blamed, or stayed out

| seeds | cause | rule |
|---|---|---|
| 441754520 | the prober's cable died while its window was full, so no control was lost in time | some probe must come home while a verdict waits |
| 441817582 | a flap of that cable spared the controls | the monitor of the host's own cable is a control for all others |
| 441810630 | the first three detours were all slow elsewhere | both directions are too slow only after eight detours each |
| 441701822 | a verdict on the reverse's rate threw a finished probation away | both findings are given |
| 441866026, 441729812 | half of a probation's probes went round a loop that could only lose (the second by analogy) | they leave that loop |
| 441204289, 5500003213 | the reverse lost, with no verdict, and ended each probation | detours decide, unless the loss comes in bursts |

Any change redraws a seed's course, so that a seed passes shows little. 4410023119 is not mended: a link that reorders spoils every detour's train in both directions, and both get the cable's rate.
Nor are 441600591, 441600830 and 441601390 of `--survivor`. **The 200,000 seeds have not been run again.**

## What was not deleted

Eleven mechanisms were switched off together, with two more that tests of `SurvivingPath` then missed (the wait for a scout, and the path of a second urgent copy).
No other failure was new among the unit tests of health and some two dozen simulated ones. Nine of them, all but the first two, were also off for 150 seeds of `--survivor` and 100 of `--lossy`, which passed.

Reports of lost acknowledgements; reports of stalls; `CrawlWatch`; `only_way_to`; `small_may_be_lucky`; `outdate_losses`; `start_run`; `is_clearing_by_detours`; the round trip's growth as queueing;
the control train of `HostCableMeter`; halving the excess after a clean run.

Most were added for one seed in tens of thousands, or for real processes, so a sample this small cannot clear them. They stay until a soak of 200,000 has been run without them. They are some 300 lines.
One estimator for slow links, and one search in place of two, were not attempted.
