# What a wake costs

> **The two drivers.** On a crowded machine a host wakes less often deep in a long call, and a first call finds its scratch ready. Prefetching gained nothing, and 256 hosts on four cores still take over three times Gloo's time.

## The problem

A rack that is short of cores is [last in every call](slices-on-real-machines.md), and over a third of its daemons' time was protocol code in which no function stood out.

All figures here are from two to four cores of a busy machine, where a run varies by a tenth or more. So most comparisons ran two racks of one fabric on the same cores, each with its own build or settings. Two racks that were alike then differed by 2%.

| a rack's daemons, `perf record`, with the tick of 8 ms | |
|---|---|
| the kernel clears new pages, and copies | 25% |
| the rest of the kernel | 21% |
| tags and fingerprints | 11% |
| placing and summing | 6% |
| all else, with no function over 1% | 37% |

A rack with a tick of 16 ms handled 33 packets in a wake, where its neighbour handled 24, and spent 7% less. So a wake costs about 85 us, or as much as eight packets. It finds nothing in the caches, since a tick's payloads fill them.

## A longer tick had failed for another reason

A tick of 20 ms [had slowed sound rows](cost-with-many-peers.md) from 6.4 s to 11.9, and we had taken a long tick to be slow in itself. But a turn of the daemon sends at most 60 packets, and each turn waited for a tick. That is 22 MB/s at 20 ms, on a link of 31.
A turn that leaves a backlog now goes on at once, if the tick has been lengthened.

| one rack, 48 MiB, ideal 3.1 s; hosts' tick fixed | later calls, s | daemons' core-seconds a GB |
|---|---|---|
| two cores: 8 ms (four runs) | 3.9 to 5.1 | 1.45 to 1.61 |
| 16 ms | 3.8 to 4.0 | 1.36 |
| **24 ms** (two runs) | 3.4 to 3.9 | 1.24, 1.29 |
| 32 ms | 3.5 to 3.8 | 1.32 |
| four cores: 8 ms | 3.25 to 3.27 | 1.96 |
| 24 ms, with time slices of 4 ms | 3.27 to 3.28 | 1.43 |

We meant to follow the wait for a core, [as switches do](switches-follow-the-load.md). But the starved rack's mean wait was mostly 2 to 5 ms, and a sound one's 1 to 3.
So the tick follows the call: it is a 32nd of the link time that the host has used since an operation began or ended, between `tick` and `bulk_tick`. Short calls keep the short tick.
The first form started afresh at each message from a client. libweft pings its daemon during a call, so that form gave much of the gain away, and showed none on four real racks.

With four faults on four racks, blame was exact with and without it (one run each), and verdicts took 6 to 37 s against 11 to 24. **The price** is that packets and news of a link can wait 24 ms at a host, on those fabrics only.
It is a gain of the testbed's hosts: `weftd` has no tick.

## The first call

It took 14,000 to 16,000 page faults in each daemon. About 4,000 map the tensors, and most of the rest make scratch, which a VM must also back.
A client that has a large `weft_alloc` buffer now gives up to 40 MiB of its workspace pages when it allocates or joins. Deputies' scratch, which is seldom touched, lies last, and the daemon maps scratch 16 pages at a time.

| two racks of 16, 128 MiB, one run each, side by side | faults up to the first call's end | daemons' core-seconds a GB: the first call, later ones |
|---|---|---|
| before | 514,000 | 1.60, 1.20 |
| after | 245,000 | 1.45, 1.21 |

**The clearing of those pages is moved out of the call, and not saved.** It does nothing for tensors in ordinary memory or from `weft_alloc_uninitialized`.
Using fewer pages was not tried. A pool of frames would need a table that outlives the daemon, and operands that wait in the output would need new gates.

## Tried and dropped

| | the daemons' time, beside a rack without |
|---|---|
| The simulator's prefetching of streams, and of each peer's key (27923219) | 0.97 to 1.01 |
| That, with more of it and huge pages for the heap | 0.97 to 1.04 of the lesser form |
| Huge pages for the heap alone, which is 1.7 MB | 0.95 to 1.01 |
| The same addresses in every daemon, for the branch predictor | 0.94 to 1.08 |
| Time slices of 4 ms in place of 0.6 | 1.01 and 1.03, in separate runs |

In the flat part no instruction has over 0.5% of the samples. Half of it lies in places that have under 0.02% each.

The worker that reads `/proc` was 1 to 4% of the daemons. It now wakes about half as often in a call of 8 s, which was not timed alone.
Not tried: ordering the hot functions, lending a host's pages to the kernel, and summing in the tag's pass, which would write bytes before they are verified.

## Old and new

`bench/many_peers.py --shapes rack` ran at 0182ec2c and 6edd2ce3, side by side on two cores each, three times. The new build also sends fewer acknowledgements and scouts, and fuller datagrams.

| | before | after |
|---|---|---|
| a later call, s; the ideal is 8.3 | 12.3, 12.1, 11.5 | 10.5, 9.6, 9.2 |
| the first call | 14.7, 12.0, 11.7 | 12.6, 10.8, 9.7 |
| daemons' core-seconds a GB; the limit is 1.2 | 1.67, 1.42, 1.54 | 1.50, 1.31, 1.28 |

The aim of 0.5 is out of reach on UDP sockets. The passes over the bytes are 42% of the profile, or 0.55 core-seconds a GB, and the rest of the kernel is 0.3.

## The crowd misses its limit

256 hosts on four cores sum 16 MiB, and should take at most twice Gloo's time in the same two levels.

| three runs each, in turn | Gloo, s | Weft, s | the ratio |
|---|---|---|---|
| before | 3.5, 2.8, 3.0 | 10.9, 15.0, 9.9 | 3.1, 5.3, 3.3 |
| after | 2.8, 3.5, 3.7 | 8.7, 12.9, 13.7 | 3.1, 3.7, 3.7 |

**That is no gain.** Half the crowd, with both builds side by side, also showed none: medians of 6.4 to 8.5 s before, and 6.4 to 8.0 after. Its calls are too short for a long tick, and its fabric gets none.

| where its cores go | share | in Gloo's times, at a ratio of 3.4 |
|---|---|---|
| daemons: passes over the bytes | 15% | 0.5 |
| daemons: all else | 40% | 1.4 |
| switches, of which a third is copying | 37% | 1.3 |
| ranks and the rest | 8% | 0.3 |

The passes, the switches and the ranks come to twice Gloo's time before any protocol runs. A host handles ten packets in a wake, and sends 27 acknowledgements for 100 of data.
A fixed tick of 32 ms left the wakes at ten packets each, and the calls took 9.1 to 10.1 s against 8.8 to 8.9. What ends those turns early was not traced.
