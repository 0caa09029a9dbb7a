# What the mends of 0.4.1 cost the main job

`build/weft run scenarios/run-four-faults.toml` ran three times on each commit, in turn, on a quiet machine with 32 AMD EPYC cores. Its processors waited for their host for at most 0.2 s in a run.

| | 0.4.0 (`01ac75d3`) | `ceebb5f7` |
|---|---|---|
| median slowdown | 1.095, 1.097, 1.093 | 1.094, 1.097, 1.095 |
| 99th percentile | 1.233, 1.141, 1.129 | 1.148, 1.171, 1.133 |
| seconds of CPU | 148, 151, 154 | 147, 161, 156 |
| GB of memory | 6.88 | 6.99 |

Steps take as long as before, for about 3% more processor time, which is within the runs' spread. Small broadcasts and sends of files cost more: their own entries have the figures.
