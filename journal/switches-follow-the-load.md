# Switches that wake less often on a busy machine

> **The two drivers.** A switch sleeps longer while the hosts on its machine wait for cores, which saves a crowd much of its switches' time. It is a gain of the testbed, and none of the product.

## The problem

With 256 hosts on four cores, the 40 switch processes took 35 to 42% of the nodes' time. They outrank the hosts, so each woke at every [tick](ticks.md), 480 times a second, and sent five datagrams of a packet or two.
The packets that they hurried on were already 17 ms late, since their hosts had waited that long for a core. With cores to spare the same figure is 0.5 ms.

`perf record -C` over those cores, as shares of the switches' time:

| | 32 leaves of 8 hosts, and 8 spines | a leaf of 32 hosts and 32 uplinks |
|---|---|---|
| sending, all told | 44% | 46% |
| receiving | 12% | 28% |
| user mode, with no function over 3.1% | 29% | 22% |
| waiting and being scheduled | 13% | 3% |
| of the first two: copying, and clearing pages | 13% | 40% |
| of the first: waking the receiver | 12% | 11% |

A first profile, by process, laid 20% to context switches. That was mostly perf's own timer, which it starts and stops at each one.

## Options

The first three rows are single runs of 8 MiB, among others whose switches took 15.4 to 19.4 core-seconds unchanged.

| | switches' core-seconds | |
|---|---|---|
| ticks in step: all leaves together, and spines half a tick later | 15.4, 20.9; with the hosts too, 17.3 | no gain |
| three times the tick, always | 11.2 | slows small calls and news on a machine with cores to spare |
| a tick that follows how late packets come | 12.8, 12.5 | **chosen** |
| one socket for all ports, or io_uring | not built | entering the kernel and epoll are under 10%, and one socket would let a link fill the others' buffer |

The tick is half of the lateness beyond 5 ms, and at most four usual ticks or 6 ms. So nothing changes while news of a link can still keep its promise, nor on fast links, whose [watermark](one-watermark.md) counts on the tick.
Shaping and queues are replayed in [virtual time](virtual-time.md), and do not depend on when a switch wakes, as long as no packet is more than 25 ms old.

## What it gains

Two all-reduces at 250 Mb/s on four cores, old and new in turn. Compilers shared those cores, most in the third pair, so the share says more than the seconds. Every sum was right, and nothing was blamed.

| 256 hosts, 16 MiB | switches' core-seconds | their share of the nodes' | the calls, s | packets sent again |
|---|---|---|---|---|
| old | 28.8, 40.5, 61.4 | 35%, 39%, 40% | 9.8 and 10.9; 14.3 and 12.6; 25.4 and 18.4 | 33, 830, 3,867 |
| new | 25.0, 25.3, 30.7 | 30%, 31%, 30% | 9.6 and 10.1; 11.8 and 10.0; 18.1 and 13.4 | 85, 57, 1,248 |

**It gains nothing for a leaf of the full size.** With three leaves of 32 hosts and 32 spines, and 24 MiB, switches took 11.1, 9.9 and 10.5 core-seconds before, and 11.5, 9.9 and 9.8 after: about 1 for each GB that hosts sent.
Such a leaf has much to do at every wake, and 40% of its time is the two copies that UDP sockets need. Going lower takes fewer and longer datagrams from the hosts, or links that are not sockets.

## The wait for a core replaces the lateness of packets

Lateness turned out to show little of a shortage. A host that waits for a window dates its packets from the latest acknowledgement, so they look prompt however long it waited for its core.
In the crowd, hosts woke 38 times a second and each leaf over 200 times. A higher bound alone gained little, but a fixed tick of 16 ms took a call from 15.7 s to 11.2, and one of 8 ms to 14.6 (one run each, on a noisy machine).

So each host now notes, in memory that its machine's nodes share, how long after a datagram or a deadline it woke. A switch's tick is the mean of that less 5 ms, and at most eight usual ticks or 16 ms.
The switch's own sleep is no part of that measure. A switch that is busy half of the time keeps its usual tick, and so does one on a machine without hosts.

| 256 hosts on four cores, three calls of 16 MiB, in turn | switches' core-seconds for each GB | their datagrams | the median call, s |
|---|---|---|---|
| by lateness | 2.08, 2.04, 2.31 | 2.2, 2.2, 2.3 million | 10.0, 9.3, 11.1 |
| by the wait for a core | 1.91, 1.49 | 1.8, 1.6 million | 9.4, 7.4 |

A third run of the new rule shared its cores with other work, and took 16.9 s. Full datagrams would cost these switches about 1.0.
