# Copies on AMD, and what bounds sockets

> **The two drivers.** Pointers are checked by mapping and copies avoid 4K aliasing. What bounds two cores and run-fast.

**The problem.** In place in ordinary memory, 25 MiB took 11 to 13 ms more than from shared memory. Two streaming copies should take 4.
They had been [tuned on Intel](copies-and-memory.md). Figures are from quiet VMs of 32 AMD cores, unless they say otherwise.

## What a copy costs

In ms for 256 MiB, the better of two. The application's buffer begins 16 bytes into a page, as `malloc`'s do.

| | in | out | Intel, in | out |
|---|---|---|---|---|
| `MADV_POPULATE_WRITE` on present pages, which checked the pointer | 16.5 | 14.1 | 8.4 | 7.0 |
| 16 bytes loaded and streamed at a time, with prefetching (before) | 22.4 | 33.0 | 26.9 | 27.3 |
| a line at a time | 22.4 | 23.9 | 26.7 | 27.1 |
| that, without prefetching | 19.5 | 21.4 | 29.4 | 29.7 |
| four pages in turn | 17.2 | 62.1 | 31.8 | 31.5 |
| cached stores | 30.5 | 30.1 | 50.6 | 49.1 |
| `rep movsb` | 30.4 | 92.2 | 45.0 | 47.2 |

So the check was not a tenth of the copy, as we believed, and the way out suffered from 4K aliasing. Now `PROCMAP_QUERY` shows that a slice lies in one anonymous mapping, and one page stands for it.
Files, new memory and kernels before 6.11 are checked as before. The price: Intel's copy is a tenth slower.

A guard page from `MADV_GUARD_INSTALL` does not split its mapping, so at first it went unseen and crashed the caller. It is never resident, so `mincore` now asks about every page of the slice and not only the middle one.
In slices of 2 MiB, that takes 0.2 ms for 256 MiB, where `MADV_POPULATE_WRITE` takes 17 and the copy 20. The test is `Buffers.RefuseAGuardPageAnywhereInALargeRow`.

Whole calls of 25 MiB on one core, six runs each. Runs fall into a quick and a slow group, so the best says more than the median.

| | best | median | kept |
|---|---|---|---|
| before | 32.1 | 33.4 | |
| each line loaded before the last is stored | 27.1 | 29.3 | yes |
| that, and no prefetching | 26.7 | 27.1 | yes |
| the second row, and no check of pointers at all | 22.9 | 23.6 | as one query |
| the second row, and huge pages by `MADV_COLLAPSE` | 26.9 | 27.2 | no: `weft_alloc` would cease to be lazy. Collapsing only what a call uses is worth trying |
| the second row, and reads of 2 messages | 28.3 | 31.5 | no |
| the second row, and sums kept in the cache | 27.6 | 29.1 | no |
| the second row, and cached stores throughout, in slices of 512 KiB | 29.4 | 33.3 | no |

The first row drew the slow group five times, so the second gains about 1 ms and not 5.

**On two cores the copies do not overlap,** because no core is free. A timeline shows the copier on one lane's core throughout, and lanes have fixed shares.
A second thread gained nothing ("Trial: copy slices on two threads", and its revert): means of 18 runs were 18.4 ms without, 18.4 for the way in, and 18.2 for both ways.

## Where that leaves `./dev datapath`

Medians of three runs, in ms, with the range of the runs' ratios. The earlier figures are from another VM.

| tensor | cores | Gloo | floor | shared | over Gloo (limit 0.85) | ordinary (earlier) | over Gloo (limit 1.3) |
|---|---|---|---|---|---|---|---|
| 25 MiB | 1 | 24.3 | 17.5 | 20.3 | 0.84 (0.77 to 0.84) | 26.5 (29.4) | 1.09 (1.03 to 1.10) |
| | 2 | 14.0 | 10.5 | 12.8 | **0.91** (0.79 to 1.06) | 17.4 (22.2) | 1.24 (1.07 to 1.43) |
| 256 MiB | 1 | 183 | 182 | 161 | **0.88** (0.88 to 1.08) | 260 (298) | **1.42** (1.22 to 1.75) |
| | 2 | 121 | 101 | 125 | **1.03** (0.80 to 1.08) | 173 (190) | **1.43** (1.17 to 1.57) |

The 18.4 ms above would make the second row 1.31, so it is on the line. At 256 MiB the floor, which has no protocol, itself takes 0.83 to 0.99 of Gloo's time, and two copies of 20 ms add 0.22 to 0.33.
Ordinary memory adds about 65 ms there on one core, and what makes up the other 25 was not found.
Two lanes take 9.7 ms or 12.8 for 25 MiB, and seldom anything between. We guess that the quick time needs both lanes to share a cache with their peers, which a VM cannot choose.

## run-fast.toml

It has not regressed: [in turn on one VM](bursts.md), 0.3 took 3.04, and its manual gave 1.3 to 1.5 at half this rate.

| one run each, two in the first row | worst step | CPU-s, with the ranks' checks |
|---|---|---|
| offers summed by bin; their heap had been 5% of a leaf's time on Intel | 2.79, 2.89 | 289 |
| and the new copy, on another VM | 2.67 | 264 |
| switches wait for nobody (`max_lag` of 0) | 2.60 | 282 |
| a tick of 400 us | 2.75 | 344 |

So waiting is not the cause. By a sample of three seconds, a step costs hosts about 21 CPU-seconds, leaves 13 and spines 7, and at 1.3 the machine has 33.
Each of the eight leaves is one thread, so its 1.6 s alone are twice the ideal. In a copy with two leaves on Intel, 45% of a leaf's time is the kernel's copying and zeroing, and no function of ours now has 4%.
To keep the limit, payloads would have to pass between switches in shared memory, and the scenario would no longer test what it does.
