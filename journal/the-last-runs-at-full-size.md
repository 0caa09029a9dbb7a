# The last runs at full size

> **Proof.** 2,048 real hosts took a median of 1.14 in one run and 1.36 in the other. A call keeps the goal until the hypervisor withholds half of some rack's cores.

## The questions that need many machines

A rack that its hypervisor starves [sets the pace](slices-on-real-machines.md), and two fifths of its time go to the leaf and to the tunnel between machines. One machine has no tunnel, and other kernels' costs.
On four racks: where does that time go, and what does each change save? At full size: does the main job then keep 1.2 in two runs, and what does Gloo take on the same machines? The first of those runs raised one more: why were its first two calls slow?

## At full size

`scenarios/run-full-size.toml` ran on 64 VMs of 8 cores and 32 of 2, after `weft init --cores 8 --port 7000 --mtu 60000`. Each run had fresh VMs, and these are all the runs of it that were made.
In each, every byte was right, and exactly the five failed directions were blamed. The ideal is 8.59 s, and the limit, which counts two levels' bytes, 8.74.

| | median, s | over the ideal; the goal is 1.2 | the worst call; 1.6 | the first, s | cores withheld in the median call: the median rack, the worst | Gloo just after, s: median (range) |
|---|---|---|---|---|---|---|
| [before](slices-on-real-machines.md) | 12.2 | 1.43 | 1.87 | 15.7 | | 5.9 |
| A, at aee9a906 | 10.4 | **1.21** | **2.30** | 19.7 | 0.1, 4.1 | 6.5 (5.0 to 8.4) |
| B, at 4276d421, which ships | 11.6 | **1.36** | **2.01** | 12.1 | 0.4, 4.6 | 7.7 (7.0 to 9.5) |
| C, likewise | 9.8 | 1.14 | 1.25 | 10.7 | 0.1, 3.2 | 5.0 (4.2 to 5.5) |

**So the goal held in one of the two last runs, and is not met.** Gloo has no switches, tags or shaping, and does not go through the faults. It took 0.66 of Weft's time on B's machines, and 0.51 on C's.

| seconds, the median call | C: half of the hosts | 90% | the last | B: half | 90% | the last |
|---|---|---|---|---|---|---|
| a row's operands have arrived | 7.3 | 7.7 | 8.8 | 7.4 | 7.9 | **10.0** |
| a column's operands | 7.7 | 8.3 | 8.9 | 9.0 | 9.6 | 10.1 |
| a column's results | 8.3 | 8.6 | 8.9 | 9.7 | 10.1 | 10.3 |
| a row's results, and the end | 9.2 | 9.3 | 9.8 | 10.3 | 10.4 | **11.6** |

Until 90% had finished, a port in C was sending for 95% of the time, waiting for a window 2%, and had nothing left for 2%. Its thread computed for 4%, waited for a core 1%, and lost 6% to the hypervisor.
In B a port was sending for 80%, waiting for inputs 6% and for a window 6%, and its thread lost 14%. **The last were last because their machine was starved,** in 22 of B's 23 calls and in 4 of C's.

| the median rack's core-seconds from one call to the next | daemons | for each GB; the limit is 1.2 | the leaf | ranks | the tunnel | the VM's own services |
|---|---|---|---|---|---|---|
| before | 16.2 | 1.9 | 4.9 | 1.4 | 5.1, with those | |
| A | 10.7 | **1.22** | 4.5 | 1.4 | 1.1 | 3.1 |
| B | 11.7 | **1.34** | 5.0 | 1.4 | 1.3 | 3.7 |
| C | 12.0 | **1.37** | 5.1 | 1.7 | 1.2 | 3.4 |

16% of the packets are not data, where it was 25% and the limit is 20%. Switches dropped 0.1 to 0.2% of the data. Verdicts took 4 to 26 s, and data left a failed link up to 46 ms after its verdict, where 5 are promised.
The gain comes from [fewer control packets](fewer-control-packets.md), which is the product's, and [fewer wakes](what-a-wake-costs.md), which is the testbed's. They were not timed apart at this size.

## What stands in the way

| cores of 8 withheld from the worst rack during a call | calls of B and C | their median, over the ideal | their worst |
|---|---|---|---|
| under 3.5 | 16 | 1.15 | 1.41 |
| 3.5 to 4.25 | 15 | 1.16 | 1.51 |
| 4.25 to 5 | 10 | **1.34** | 1.48 |
| over 5 | 5 | **1.64** | **2.01** |

A rack needs 22 to 24 core-seconds from one call to the next. Over B's slowest calls its worst machine lost more than five cores, and idled besides while its processes waited for each other.
Gloo too took half as long again on B's machines as on C's. No other rack can take such a rack's work [for less than it costs to do](slices-on-real-machines.md#a-starved-rack-must-keep-its-work).

**A's first two calls are not explained.** They took 19.7 and 15.0 s, with no more withheld than in later calls of 10 s. In the first, hosts sent 272,000 path checks, and most racks were nearly idle for the last 9 s.
We suspected that the round trip is measured too long while ranks first touch their tensors. Builds that logged it ran on 16 racks and on 64, and it stayed near 180 and 220 ms. Neither showed that tail, and nor did B or C.

That build's three calls on 64 racks, with no fault, took 14.1 to 15.2 s. One of its VMs was simply slow: its ranks took four times the median rack's processor time for the same filling and checking, and its daemons twice.

## On four racks

Racks were cut to two cores, and summed 128 MiB. Each row of times is one run.

| `perf record` over such a rack, at 0182ec2c | share | of which the kernel's copies and clearing |
|---|---|---|
| daemons | 56% | 10% |
| the leaf | 27% | 15% |
| the tunnel | 4% | |
| ranks, and the rest | 13% | |

| tried | result |
|---|---|
| A tick of 16 or 32 ms for all nodes | 25 to 26 s, against 23, with all racks cut. We concluded that ticks gain nothing, which was wrong: [each turn sent at most 60 packets](what-a-wake-costs.md) |
| `bulk_tick` of 0, 24 and 48 ms, in its first form | Starved racks' daemons: 38, 41 and 37 core-seconds for three calls. That form kept starting afresh |
| The leaf forwards each 128 packets while they are in the cache, and prefetches headers (f60ecc04) | On one busy machine it took 0.45 and 0.46 of the daemons' time, against 0.45 and 0.49 without. Taken out |
| Cables within a machine use the loopback's MTU | Seven packets in a datagram, and not six. Kept, and not timed alone |
