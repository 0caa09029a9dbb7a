# The 2 ms promise on real processes: a pacer, and switches that wait

> **Placing packets.** Holding 2 ms when a round trip takes 4.

No link may be offered more than it can carry for longer than 2 ms. At 400 Gb/s a round trip is 10 us, and windows end any overload
long before that. In run-timing, on processes at 600 Mb/s, a round trip is 2 to 4 ms. **With only what this page describes, its longest overload over
plain switches was 1.8 to 5.9 ms.** Without the pacer it was 22 ms on a busy machine. [The last causes](nine-packets-in-a-bin.md) were found later.

## The law was at fault, not the processes

`weft sim` on the same file gave 15.8 ms with `link_delay = "400us"`, and still 5.0 ms at 100 us and at 30 us. So quicker processes
alone could not do. Printing the bins before each long overload showed four shapes. A bin is 0.45 ms and holds 8 packets. Nine and an
acknowledgement are too many, and five such bins in a row miss the limit.

| packets in each bin | where and when | cause | cure |
|---|---|---|---|
| 0 0 **12 12 11 12 12 11** | an uplink, as a link fails or a step starts | Three hosts send at full rate on two paths until their windows fill. | `transport/pacer.h` |
| 0 0 **11 11 10 11 10** | one uplink of four, as a step starts | With no queue to correct them, weights add up a tiny error in a path's base delay. | `weight_leak` from 0.001 to 0.02 |
| 8 **9 9 10 13 9** | a last hop | A train of 8 probes returns on top of data at full rate. | Trains on slow links are 4 probes. |
| 8 5 8 **9 9 9 9 9** | a full uplink, at any time | Not established. Many follow a dip; weights, probes and hosts catching up may all add to it. | [since found](nine-packets-in-a-bin.md) |

The pacer is one rule for every driver and rate. While paths are missing, a host may send at its share of those left, and faster only
by a little more than was just delivered for it. Unlike the throttle below it reads no delay and never goes under that share, so the
windows still settle the queues. In the simulator at 400 Gb/s, all three cures together moved the p99 slowdown of eleven of twelve
wider scenarios by under 0.03; sim-two-paths varies by seed: 1.22 to 1.35 before, 1.28 to 1.30 with a leak of 0.05, and 1.22
to 1.28 with 0.02.

On an idle VM of 32 cores, with the pacer in every row:

| tick, us | `pacing_gain` | `weight_leak` | probes | longest overload of each run, ms |
|---|---|---|---|---|
| 400 | 1.05 | 0.001 | trains of 8 | 4.5 |
| 200 | 1.05 | 0.001 | trains of 4, half the budget | 5.4 |
| 400, 200, 100 | 1.05 | 0.02 | the same | 2.7, 3.2, 3.6 |
| 200 | 1.02 | 0.02 | the same | 2.3 |
| 247 | 1.02 | 0.02 | the same | 5.9, 2.7 |
| 247 | 1.02 | 0.05 | the same | 1.8, 4.5 |
| 247 | 1.02 | 0.02 | trains of 8 | 2.7 |
| **247** | **1.02** | **0.02** | **trains of 4** | **3.6** |
| 247 | 1.02 | 0.05 | trains of 4 | 2.7, 2.3, 1.8, 4.1 |
| 247 | 1.02 | 0.05, `share_gain` 0.25 | trains of 4 | 3.2, 17.6, 2.3, 4.1 |

The row in bold has the defaults of that time. Steps took 1.05 to 1.10 of the ideal. A run of 15 s has up to a dozen overloads longer than
2 ms, and often one or two. The tick matters little: 100 us was no better than 400 and used 2.4 times the CPU. Fast links now get
200 us where there are cores for it. Halving the probes' budget gained nothing clear and slowed the naming of lossy links, so it was
not kept. The throttle kept full links free of queues and a little under their rate, and that margin is what is missing now.

    bench/real_runs.py build/weft scenarios/run-timing.toml

## The first design, over switches that stamped delays (fcc8199)

It reached 0.9 to 1.8 ms with a throttle that ran only on slow drivers, and that needed the switches' stamps.

### The cause

After the blackhole, three hosts share two paths. Each goes on at line rate until its window is full, so both links are offered
150% for several round trips, and again at the start of every step. `weft sim` with `link_delay = "400us"` showed the same
(15.3 ms), so most of the search was done there. Faster processes would not do: 6.8 ms at 100 us a hop, and 4.5 ms at 30 us.

No feedback can answer within half a round trip. But a host knows that it has lost a path before any queue does, and it knows the
worst case: every host of its leaf wants the paths that are left. So it drops to that share at once (`steering/throttle.h`). The
hard part is climbing back when the others are idle.

### How to climb

Simulated with 400 us hops. "Lone" is a permutation of 4 MiB between two hosts, on 8 x 8 x 8 at 250 Mb/s with four of one leaf's
uplinks down: the case that a throttle hurts most.

| climb | overload in run-timing | lone, p50 / p99 |
|---|---|---|
| no throttle (`throttle_gain = 0`) | 15.3 ms | 1.089 / 1.160 |
| 3% a round trip until a queue forms, kept between steps | 14.9 ms | |
| the same, forgotten at each pause (`418ccd3`) | 3.2 ms | 1.347 / 1.420 |
| ever faster while no queue forms, remembering crowds (`4ce6b8d`) | 1.8 to 6.8 ms, 4 seeds* | 1.089 / 1.281 |
| by the idle time in the stamps (`e487ce4`) | 1.35 ms, 4 seeds* | 1.170 / 1.238 |
| **the same, once the idle time has lasted 4 round trips** (`66e8c2e`) | 2.25 ms, with unthinned probes | 1.188 / 1.257 |

\* With probes thinned as on real processes, by a local change that gave the simulator a stall allowance.

Waiting for a queue always overshoots, since the queue is the integral of the overload. Idle time runs out first. The lone sender
pays about 15 ms at each start; 24 uneven transfers a step went from a p99 of 1.050 to 1.071, and halving-doubling stayed at 1.100.
The throttle is off when the round trip is under 200 us, so it changes nothing at the target.

A second cause turned up on the way. Two hosts probing one full link, at an eighth of their own links each, are an overload. Where a
round of probes waits out a stall allowance anyway, it is now spread over that time. Naming a lossy link takes about 470 ms for it,
where it took 390.

### What only real processes showed

On an idle VM of 32 cores, with the throttle of `e487ce4`, nine runs of four steps gave 2.7 to 3.6 ms. Logging the bins around each
overload showed two more causes:

- **Ticks made the throttle bursty.** It counted in the clock's time while the link ran back to back in its own. It now spaces
  packets in the link's time.
- **A process that wakes 2 ms late turns into a burst.** Its packets belong to the past, but the next switch has moved on, if only
  by an acknowledgement, so they leave together on four spines for one last hop. On fast links a host now catches up by three ticks
  at most, and control packets no longer move a port's time forward.

These last changes were measured only on a busy machine, at real-time priority. Overloads longer than 2 ms fell from 21 to 67 in a run
(on the idle VM) to 3 or 4, but the longest was 3.2 to 8.6 ms. Most of the long ones were on an uplink just after a gap in its traffic, with
many small packets among the data. The likely cause is a stall that makes packets look lost, so that paths rest and come back unevenly.
Scaling the throttle by the evenness of the weights did not help (2.7 to 6.3 ms), and was not kept.

### What closed the gap

We had taken the rest for stalls, which nothing could mend. Printing the 21 bins before every long overload showed three different
shapes instead, and only one was a stall. These runs were on a busy machine, at real-time priority.

| packets in each bin, where 8 fill it | where | cause | cure |
|---|---|---|---|
| 5 6 5 **16 16 16 16 16** | a last hop, as a step ends | Exact fair shares never drain a queue. When two hosts finish, the third's part of it comes down two paths at once. | The throttle may go 10% below the share while a queue stands. |
| 8 8 6 3 **11 12 9 9 10** | a last hop, any time | A host that wakes late lands behind its neighbours' packets, as a burst. | A switch waits up to three ticks for a neighbour that is streaming (now [one-watermark](one-watermark.md)). |
| 2 0 2 5 **11 10 13 12 11** | an uplink, after a gap | The stalled link's stamps say "idle", every host shifts towards it, and learns better only 4 ms later: a small herd. | Where processes may stall, weights ignore idle time, overdue packets, and queues shorter than two hops. |

Wrong turns: a tick of 100 us made it worse (5.4 ms). Gains a quarter as high cured the third shape, but would make a slow link take
seconds to learn. And waiting for neighbours at first *added* overloads, every 100 ms exactly: a keepalive, sent at the present, closed
the link to the data that was being held back.

On an idle VM of 32 cores, in turn:

| | longest overload, ms | peak load over 2 ms | p99 slowdown |
|---|---|---|---|
| `f6b2f5a` | 3.2, 2.7, 2.7 | 1.98 to 2.00 | 1.052 |
| `4459cfe` | 0.9, 1.4, 1.8, 0.9, 0.9, 1.8, 1.4, 1.8, 1.4 | 1.26 to 1.80 | 1.053 to 1.055 |

A bin is 0.45 ms, so 1.8 is the last value that passes: the margin is thin, and on the busy machine one run in four took 4.5 ms. The aim
of 1.05 for the peak is still missed. In 2 ms a link carries 35 packets, and a process sends 7 at each wake. The room left for draining
costs run-half-down about 1% (1.050 to 1.060).

    bench/real_runs.py build/weft scenarios/run-timing.toml
