# T9: `run-timing` overloads a link for over 2 ms

> **Bugs of 9d21989: health and steering.** Data kept the last hop full, and probes came on top. Now it leaves them a tenth.

**How it shows.** On a quiet machine of 32 cores, about half of the runs of `9d21989` overload a link for 2.3 to 3.6 ms. At `8f8b5cc` it was 1 run of 20. The review of 9d21989 found it.
Runs of the commits between pointed at `8a7478b`, which made the weights' leak follow the buffer, and let a drop lower a path's weight.

**What we tried.** Five settings in turn, 12 runs of each, at `9d21989`, each run with a seed of its own:

| `[tuning]` | runs over 2 ms | longest, ms |
|---|---|---|
| as shipped | 8 | 3.6 |
| `drop_weight = 0`, `resting_queue = 1000`, which undoes `8a7478b` | 7 | 3.2 |
| `pacing_gain = 1.005` | 6 | 2.7 |
| `pause_gain = 0` | 6 | 3.2 |
| `share_gain = 0.45`, `weight_gain = 0.1`, `resting_queue = 1000` | 9 | 2.7 |

**So the guess was wrong.** `8a7478b` is not the cause: no run dropped a packet at a queue, so its new rule never ran. Nor does any one of these gains explain it.
The worst step stayed between 1.08 and 1.15 in all 60 runs, so there is room to trade speed for margin.

**What the bins show.** Nearly all long overloads are on last hops, which data alone keeps at eight or nine packets a bin. Three things come on top:

1. The test of a host's own cable. A host that is paced to 2/3 looks slow, and sent three trains back to back, some twenty full probes in 2.3 ms.
2. Full-size probes of other links, which return at up to a tenth of the link.
3. Data alone, from a queue that drains and at the start of a job.

**In 0.3.1** the trains have pauses between them (`HostCableMeter.LeavesRoomForDataBetweenTheTrainsOfATestBySpread`). That delays a verdict by spread by four short trains' time for each pause, which was not measured.
On a quiet machine 5 of 16 runs were then over 2 ms, the longest 2.7, with steps as before. That is still far from 1 of 20.

Halving the second kind as well gave 2 of 16. With tracing built in the two gave 0 and 1 of 6, so the difference is within chance, and it would double the time to find a loss that spares small packets. It was left out.

**In 0.3.2,** with no further mend aimed at it, 8 of 18 runs were over 2 ms, the longest 3.2. `9d21989` had 9 of 18 on the same machine, so the gain above may have been chance.

**The mend, in 0.3.3.** All those tries shaved one of the things that come on top of a last hop that data keeps full. Now data does not fill it: between leaves it takes nine tenths at most, and the tenth is what probes may take.
This holds where 32 packets last between 0.5 and 2 ms, which with full-size packets is from about 0.55 to 2 Gb/s. On faster links feedback ends an overload in time, and on slower ones 2 ms are too few packets for any margin.
On a quiet machine, 18 runs of each but the last, each run with a seed of its own:

| the most that data may take | runs over 2 ms | longest, ms | worst step |
|---|---|---|---|
| all | 6 | 3.2 | 1.09 |
| 0.93 | 1 | 2.3 | 1.17 |
| 0.93, also of a host's share of the uplinks, with `pacing_gain = 1.005` | 3 | 2.3 | 1.16 |
| the same with `pacing_gain = 1` | 1 | 4.5 | 1.18 |
| 0.87 | 0 | 1.8 | 1.20 |
| **0.9, as it ships, in 24 runs** | **0** | 1.8 | 1.16 |

**The cost.** Steps at those rates take 1.16 in place of 1.08, which misses the scenario's aim of 1.12. Fast links with long round trips, traffic within a leaf, and [daemons with several lanes](n-a-file-got-one-lanes-share.md) get no margin.

**Tests.** `PacerTest.LeavesRoomForTheReceiversProbesAndNoMore` and `LastHopTest.IsSparedOnlyWhereThatKeepsAPromise` hold the mechanism. The overload itself needs a quiet machine of 32 cores:

    tools/judge.py build/weft scenarios/run-timing.toml --seed 7
