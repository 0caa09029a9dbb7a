# What the mends of 0.4.1 cost the main job

`build/weft run scenarios/run-four-faults.toml` ran three times on each commit, in turn, on a quiet machine with 32 AMD EPYC cores. Its processors waited for their host for at most 0.3 s in a run.

| | 0.4.0 (`01ac75d3`) | `c3f2538e` |
|---|---|---|
| median slowdown | 1.096, 1.098, 1.098 | 1.096, 1.102, 1.096 |
| 99th percentile | 1.153, 1.156, 1.146 | 1.147, 1.150, 1.146 |
| seconds of CPU | 153, 153, 159 | 161, 154, 162 |
| GB of memory | 6.88 | 7.00 |

Steps take as long as before, for about 3% more processor time. Small broadcasts and sends of files cost more: their own entries have the figures.
