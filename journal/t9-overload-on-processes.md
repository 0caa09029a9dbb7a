# T9: `run-timing` overloads a link for over 2 ms (open)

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

**What to try next.** Do not test a cable whose traffic is only as slow as its host's pacer makes it. The third kind needs a slower start.

**Test.** `tests/open_bugs/overload_on_processes.py`, which is expected to fail.
