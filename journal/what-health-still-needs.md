# What health still needs

> **The two drivers.** Of 34 mechanisms that were switched off, two could go. What shows the others, and what slowed `sim-crawling-links`.

**The problem.** Health, the transport and the daemon's service to clients had 19,000 lines, against a goal of 17,000. [A small sample](one-budget.md#what-was-not-deleted) had suggested that 300 of health's do nothing.

**The method.** A scratch build had a switch for each of 34 mechanisms. Most were turned off together for 646 unit tests, and each quick test that failed was run again with one switch at a time.
Nine that no test missed were then off for 32,000 fresh seeds of the plain soak, from 7,000,000. Three seeds failed, and all three fail with the mechanisms on.

## Two went, for 23 lines

The round trip's growth no longer counts as queueing, and a clean run no longer halves a detour's excess. Each had been added for one seed, which passes without it.
So few seeds cannot rule out a cost of one failure in 10,000. Neither rule was measured on real processes.

## The others stay

| switched off | what shows it |
|---|---|
| the control train, so that **one estimator**, `SpreadMeter`, judges every cable that is slow towards its host | four tests of slow cables miss their limits |
| data that follows a path check, so that **one search** steers data | `Health.OneSurvivingPathEachWayIsEnoughWhateverTheLabels` |
| `CrawlWatch` | Behind a cable at 5% of 20 Mb/s, a sum takes 26.3 s in place of 22.4, and 68 packets go again in place of 5 (medians of 30 seeds). |
| reports of lost acknowledgements and `small_may_be_lucky`, with 15 others | `Bursts.ADeadLinkIsStillFoundBetweenSlowReceivers`, which passes once either is back |
| the table that is sent down the only way; the check after a change of labels | `Health.OneSurvivingPathEachWayIsEnoughWhicheverPacketsAreLost`, each alone |
| holds for a crawling uplink; their count of probers; the path of an urgent copy | tests of `SurvivingPath` |
| `has_way_round` | The worst step of `sim-crawling-links` takes 3.48 ms in place of 3.25. |
| the rule of three paths before a host's cable is suspected | `Health.LostDataHastensTheVerdictOnBitErrors` |
| broken detours, the prober's own outage, resumed probations, clearing by the own loop, bunched trains, eight detours, padded checks | a unit test or two each |

Nothing showed these, but the samples lack the cases that they were made for: `only_way_to` and `start_run`, which have [measurements of their own](verdicts-under-adverse-timing.md);
reports of stalls, which only [real processes](bugs/f21-known-soak-seeds.md#four-wrong-culprits) need; and the stagger of routine trains.
`outdate_losses`, `is_clearing_by_detours`, `set_aside_among`, `choose_spare` and `note_lost_open` are the next to try, some 70 lines. They were never off for `--survivor`, `--mixed` or the drawn worlds.

Both "one estimator" and "one search" here only switch the second one off. No new estimator was written, and `RateMeter` was not merged with the others.

## Why `sim-crawling-links` went from 1.09 to 1.22

The verdict on the cable at 2.5% takes 19 ms, and six steps pay for it. Both directions need eight detours each, and the budget holds the prober after every train.
None of these was kept: the first two fail tests, and the others hardly change the worst step, which is the first.

| | first three steps, ms | verdict, ms |
|---|---|---|
| today | 3.25, 3.18, 3.21 | 19.5 |
| two detours | 3.11, 3.16, 3.06 | |
| no holds for uplinks | 3.11, 2.97, 3.01 | |
| after three rounds, trains take only the detours | 3.25, 3.20, 3.20 | 9.5 |
| a long hold needs twice the patience | 3.27, 3.07, 3.07 | 7.9 |
| only detours, and lateness that the own loop shares brings no long hold | 3.20, 3.04, 3.02 | 7.3 |

## Fresh worlds

From 7,000,000, before the two deletions, 149 of 150 kept every limit, and 58 of 60 with planes. None of the three is mended.

| world | miss |
|---|---|
| 7000147 | Data stays for 10 ms on a cable that loses in bursts both ways, as in [T4](bugs/t4-the-second-direction.md). |
| 7000040, with planes | The step in which a host loses one of two ports, while the other plane loses links, takes 1.47. Every verdict comes within 0.5 ms. |
| 7000047, with planes | Bit errors towards one of eight ports take 23.8 ms to find, with 50 us of jitter. |
