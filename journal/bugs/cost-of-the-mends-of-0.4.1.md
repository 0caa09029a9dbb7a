# What the mends of 0.4.1 cost the main job

> **Bugs of 0.4.0.**

`build/weft run scenarios/run-four-faults.toml` ran three times on each commit, in turn, on a quiet machine with 32 AMD EPYC cores. Its processors waited for their host for at most 0.2 s in a run.

| | 0.4.0 (`01ac75d3`) | `c78b6beb` |
|---|---|---|
| median slowdown | 1.100, 1.100, 1.100 | 1.095, 1.101, 1.095 |
| 99th percentile | 1.203, 1.180, 1.161 | 1.125, 1.172, 1.172 |
| seconds of CPU | 157, 157, 150 | 160, 160, 157 |
| GB of memory | 6.88 | 7.01 |

Steps take as long as before, for about 3% more processor time, which is within the runs' spread. Small broadcasts and sends of files cost more: their own entries have the figures.
