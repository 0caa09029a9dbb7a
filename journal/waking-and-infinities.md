# Wake-ups, own parts and infinities

> **Collectives and clients.** Ranks and daemons look for long enough to outlast a wake-up, which halves small calls. Calls of a few MiB and DDP still miss their limits.

**The problem.** PyTorch's 96 rows took 0.74 of Gloo's time in their geometric mean, and the worst 2.08. The limits are 0.5 and 1.2, and 0.9 for a step of DDP. **All three are still missed.**

Unless a section says otherwise, two hosts with two lanes each share six cores of a quiet VM of 32, and five such sets run side by side. A layout is hosts x ranks of each.

## Polling that outlasts a wake-up

A rank spun for 200 us and a daemon polled for 100, and each backed off if that found nothing. But a call of 8 bytes takes 500 us where all its threads sleep.
So once they slept, every try failed, and they stayed asleep. In that state wake-ups and switches were 70% of a daemon's samples.

These are geometric means of Weft's times over all twelve calls, in ms, from two runs of each variant. The variants that wait longer never backed off.

| | 8 B, 2x1 | 8 B, 2x2 | 64 KiB, 2x1 | 64 KiB, 2x2 | 4 MiB, 2x1 | 4 MiB, 2x2 |
|---|---|---|---|---|---|---|
| no change | 0.56 | 0.66 | 0.66 | 0.82 | 4.5 | 5.6 |
| a rank spins for 1 ms | 0.43 | 0.54 | 0.61 | 0.66 | 4.5 | 5.7 |
| a daemon polls for 300 us, up to 1 ms after a request | 0.42 | 0.57 | 0.54 | 0.70 | 4.5 | 5.7 |
| **both** | 0.31 | 0.47 | 0.41 | 0.64 | 4.4 | 5.7 |
| both, with spins in calls of 4 MiB and polls for 5 ms | 0.28 | 0.44 | 0.44 | 0.63 | 3.9 | 5.5 |
| spins of 400 us, the old polls, and hardly any rest after a miss | 0.41 | 0.60 | 0.56 | 0.72 | 4.3 | 5.8 |
| no check of the application's pages, which is unsafe | 0.56 | 0.69 | 0.66 | 0.86 | 4.4 | 5.9 |
| the daemon writes outputs through the caches | 0.57 | 0.73 | 0.67 | 0.88 | 4.2 | 6.1 |
| a rank copies past the caches from 1 MB | 0.54 | 0.71 | 0.65 | 0.85 | 4.3 | 5.7 |
| each lane is confined to one or two cores | 0.50 | 0.70 | 0.56 | 0.81 | 3.5 | 5.3 |

What ships is "both", and still backs off. A daemon may now waste 10 ms before it rests, so that one lost time slice does not end its polling. A client's pings no longer start it, and DPDK's own polling is as it was.
Seven calls of 8 B then took 0.29 and 0.45 ms, in three runs on another VM. **The price is processor time:** a rank's core is now busy for all of a small call.

We feared for crowded machines. On three cores of a busy VM, an all-reduce of 8 B out of place took, in us and in turn:

| hosts x ranks | before | after |
|---|---|---|
| 2x1 | 1,561; 430; 382 | 206; 249; 220 |
| 2x4 | 2,455; 737; 958 | 560; 408; 468 |
| 8x1 | 5,779; 1,765; 1,825 | 2,053; 1,733; 1,513 |
| 8x4 | 5,843; 3,492; 3,454 | 4,008; 3,746; 2,683 |

The 3.9 ms in the first table did not recur. In three more runs, no change took 4.5 and 5.7, spins in such calls 4.3 and 5.7, polls for 5 ms 4.7 and 5.6, and the two together 4.4 and 5.3. So neither was kept.
The variants that lost are in a01de490, but for the shorter rests.

## The all-reduce that was slow after sends

[It took twice as long](what-waiting-threads-gain.md#not-understood) in runs that had sends before it. Sends had nothing to do with it: those runs also had more samples.
The benchmark sums one tensor over and over, so with four ranks it is infinite after about 60 calls. An infinity counted as a number that needs [headroom](w30-sums-and-averages.md), and took seven passes, two of them scalar.
With no send at all, a daemon spent 7.5 ms on each of the first 40 calls of 4 MiB, and 12.4 on each of 150.

Gradients that have overflowed are such tensors too. A slot whose numbers are all ordinary, infinite or NaN is now recoded in vectors and summed plainly.
`collective_bench`'s `sum_infinities` went from 7.0, 10.2 and 11.6 us to 1.2, 1.3 and 2.2. The first version left the vectors to the compiler, and gained nothing. Whole calls on infinities were not timed again.

## Own parts

A root's own part of a gather or a scatter now goes straight across, as an all-to-all's did. An all-gather's input is copied to its place in the output's copy, so the daemon has nothing to copy.
That is only for a host with one rank, since helpers would write where lanes read. Gathering 12 MiB from each of three hosts holds 36 MiB of shared memory, from 48. **Their gain in time was not measured alone.**

## Where it stands

One run of the whole table, with the same day's changes to messages. The geometric mean is **0.64**, 15 rows exceed 1.2, and the worst is **1.74**. The old build was not run on this VM.

| Weft over Gloo | 2x1 | 2x2 | over 1.2 |
|---|---|---|---|
| 8 B | 0.67 | 0.59 | send and receive: 1.43, 1.73 |
| 64 KiB | 0.52 | 0.40 | send and receive, 2x2: 1.74 |
| 4 MiB | 1.13 | 1.09 | messages 1.21 to 1.72, all-to-alls 1.22 to 1.55, gathers 1.25 and 1.33, and a broadcast 1.53 |
| 128 MiB | 0.45 | 0.52 | |
| a step of DDP | **0.99** | **1.03** | |
| of FSDP2 | 0.68 | 0.82 | |
| of experts | 1.12 | **1.21** | |

## What stands in the way

**DDP.** With PyTorch's `noop_hook`, which communicates nothing, a step took 1.28 s against Gloo's 1.41, or 0.91 (2x1, one run of three steps). So on these cores even a free all-reduce would hardly reach 0.9.

**Calls of 4 MiB are bound by the lanes, and not by the copies.** No variant of the copies moved them by more than a tenth. On three busy cores, a broadcast cost the root's lanes 4.0 ms of processor time, the other host's 3.3, and the root's rank 1.4. All the threads of Gloo's root took 2.4.
Each lane also waited about 1 ms for a core. In an all-reduce they waited 2 ms for every 3 that they ran, while the cores were idle for 29% of the time: the scheduler [stacks them](cores-for-lanes.md).

Confining lanes to one or two cores took 23% and 19% off those calls in the three later runs, to 0.93 and 0.91 of Gloo's time. But 8 B on 2x2 then took 0.66 ms and not 0.45, and [DDP had lost 8%](training-steps.md#lanes-with-one-core).
To confine them only while a rank is blocked in a larger call is the next thing to try, and was not tried. It would bring the geometric mean only to about 0.62.

**Small calls** still take 0.3 to 0.6 ms from PyTorch here, and vary by half between runs. A rank's profile is flat, with no function of Weft's over 0.3% of it, and nothing was done about that.

**Sockets in ordinary memory** were last at 1.25 of Gloo's time in `./dev datapath`, against a limit of 1.0. Nothing here bears on that all-reduce, and it was not timed again.

**A first large call,** or one after a pause, took 294 and 252 ms for 256 MiB on the quiet VM, against 252 in a loop and Gloo's 290 and 236. On three cores of a busy VM whose host takes free pages back, it took 737 against 233 to 287.
There the two ranks spent 0.8 s in the kernel's clearing of new pages, which we take to be the host's faults. A call in place needs [one whole copy](one-copy.md#which-copy-to-keep), so only more cores can hide that.
