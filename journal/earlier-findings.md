# Findings that later designs replaced

> **Placing packets.** What plain switches cost, and the figures for drawn worlds and slow cables under earlier designs.

Figures that name no commit are from `9d21989` or earlier, when `auto` took rings.

## Drawn worlds

`tools/worlds.py` draws a fabric of 16 to 128 hosts at 25 to 800 Gb/s, an all-reduce, up to four failures and two nuisances, and holds the run to every
promise. Nothing was debugged on these worlds. `reps` and `rotate` are at the best of the settings that we tried, and the others as shipped.

    tools/worlds.py build/weft 100000 4 --policy reps --set reps_mark=1.3 --least 0   # the first 4 of the 200

| policy | worlds | keep every promise | overload over 2 ms | a step over 1.3 | median worst step |
| --- | --- | --- | --- | --- | --- |
| `weft` | 3,000 | **97.3%** | 1.8% | 0.3% | 1.071 |
| `weft` | the first 200 | 96% | 3.5% | 0.5% | 1.073 |
| `reps`, with `reps_mark=1.3` (79% as shipped, 71% deep) | 200 | 84% | 14% | 1.5% | 1.080 |
| `spray` | 200 | 46% | 51% | 25% | 1.120 |
| `flowlet` | 200 | 45% | 51% | 22% | 1.140 |
| `rotate` (gentle is the same) | 200 | 45% | 52% | 27% | 1.115 |
| `ecmp` | 190 of them | 11% | 81% | 75% | 1.56 |

Weft's other misses left a failed link too late, but for one that blamed wrongly. At `8f8b5cc` it kept 83%.
The table is from `794c509`. At `74fcd49`, Weft kept every promise in **97.9%** of another 1,000 (from 720,000), with a median worst step of 1.071 and a worst of 1.40.
Release 0.3.2 kept them in **99.0%** of another 1,000 (from 820,000), with a median worst step of 1.075 and a worst of 1.60.

## What plain switches cost

The first design's switches stamped delays, trimmed packets and relayed notices, which none on sale does. Its last commit is
`09204ec`, and its figures are from `f6b2f5a`. These are the worst steps on three seeds:

| | switches of our own | plain switches |
|---|---|---|
| `sim-full-size` | 1.041 to 1.046 | 1.047 to 1.050 |
| `sim-controller-lost` | 1.042 | 1.050 to 1.054 |
| `sim-buckets` | 1.109 to 1.121 | 1.086 to 1.098 |
| `sim-herd` | 1.054 to 1.058 | 1.079 to 1.090 |
| `sim-ring-few-paths` | 1.044 to 1.047 | 1.058 to 1.067 |
| `sim-hot-receivers`, its training job | 1.057 to 1.058 | 1.094 to 1.106 |
| `sim-few-paths` | 1.054 to 1.057 | 1.115 to 1.135 |
| `sim-tail` | 1.086 to 1.145 | 1.117 to 1.157 |
| 64 real hosts, four faults (`fcc8199` and `e3ef784`, in turn) | 1.068 to 1.076 | 1.091 to 1.145 |

The whole step costs under 1% more. Few paths cost up to 7% more, since an empty queue no longer says how much room a link has.

## A slow cable to a host

No path goes round a host's own cable, so steering cannot help. A ring waits for it, and one cable at half rate doubles every step.
`auto` [relieves that host of summing](../docs/collectives.md#slow-hosts). These slowdowns are against the bound for any algorithm, by which a host need carry the tensor only once each way.

| | ring | `auto` | `auto`, in the step in which the cable slows |
| --- | --- | --- | --- |
| `sim-slow-cables`: 512 hosts, two of them at 50% and 60% (four seeds) | 2.08 | 1.10 | 1.39 |
| `sim-full-size` by `auto`: 2,048 hosts, 3 GB, four links failing, two hosts at 50% from the start | not run | 1.08 | 1.08 |
| `run-slow-cable`: 32 hosts on real processes, one at 50% (three runs at `e3ef784`, on a VM of 32 cores) | not run | 1.09 | 1.64 to 1.65 |

In `sim-slow-cables` the aim for the step in which the cable slows is 1.3, and is missed: that step starts again from nothing, a quarter of the way through.
Keeping the ring's partial sums [could not reach it either](slow-cables.md#the-step-in-which-a-cable-slows).

The rest are for 128 hosts, 64 MiB and 400 Gb/s, on one seed, with one cable at half rate unless said otherwise. The first step has to find the cable.

| | first step | later steps |
| --- | --- | --- |
| healthy | 1.05 | 1.05 |
| at 10% to 88% of its rate, or in one direction only | 1.12 to 1.18 | 1.06 to 1.12 |
| at 2% of its rate: both ways, and only towards the host | 1.60, 1.66 | 1.43, 1.50 |
| 3 to 127 hosts, or 8 ranks on each | 1.12 to 1.16 | 1.05 to 1.11 |
| 2, 4 or all 16 hosts of one leaf, or one host in each leaf | 1.13 to 1.18 | 1.06 to 1.11 |
| slow only towards the host, which has 5 us of jitter | 1.45 | 1.18 |
| slow, and losing 2% | 1.18 | 1.11 to 1.14 |
| at full rate, and losing 0.5%, 2% or 10% each way | 1.09, 1.09, 1.23 | 1.05, 1.11, 1.18 |

A ring on those three lossy cables takes 1.06 to 1.11 times its own ideal, which already allows for the share that is lost.

## The rivals, before the transport was tuned for Weft

With one slow link, rotation took 1.14 and 1.21 at `a6ea088`. Against that, feedback saves 7 to 8%, and beside other traffic 2 to 8%.
