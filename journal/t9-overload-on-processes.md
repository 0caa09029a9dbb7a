# T9: `run-timing` overloads a link for over 2 ms (open)

**How it shows.** On a quiet machine of 32 cores, about half of the runs overload a link for 2.3 to 3.6 ms. At `8f8b5cc` it was 1 run of 20.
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

**What to try next.** Print the bins before each long overload, as in [nine-packets-in-a-bin](nine-packets-in-a-bin.md), to see whether probes or data fill them. Failure detection
was written again in the same range of commits, and no setting above touches its probes.

**Test.** `tests/open_bugs/overload_on_processes.py`, which is expected to fail.
