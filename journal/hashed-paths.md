# Paths that switches hash

> **Placing packets.** A source port is one more kind of path behind the same steering. The hard parts were the way back, delays with no priority class, and a rate that nobody knows.

## The problem

Few operators have SRv6 switches. The goals, in simulation, were 1.2 of the ideal for 64 hosts with a ring's neighbours on different leaves, and 1.3 with a blackhole in mid-step.
ECMP with eight flows takes 1.95 there. All figures below are simulated slowdowns on one seed, unless they say otherwise. [The sockets](plain-ip-sockets.md) have their own entry.

## What a path is

| option | why, or why not |
|---|---|
| a spine that does not exist, for each port | The core would need no change, but the controller would plan, poll and show 128 false switches. Not built. |
| 32 slots, each with a port that is drawn afresh | Each lane would give a slot another meaning, and a path check could not name it. Not built. |
| **a fixed id for each port, 32 in use and 96 spare** | Chosen. Suspension already puts a spare in a path's place. A loss now also sends its path to the back of the spares. |

The hash takes in both addresses and the lane's port, so a group of paths belongs to one peer and lane, and no gauge is shared among them.
Probes, gossip and verdicts work from a map that is simply never installed, as in a plane into which a host has no cable.
The simulator works a packet's route out from its addresses, ports and label as it enters the network, so its switches and meters are the same.

That first version (87eaf730) met both goals at once: 1.09 and 1.10 at 400 Gb/s, and 1.11 and 1.14 at 250 Mb/s.

| paths in use | a spine dies, 16 hosts | 64 KiB beside a blackhole, worst step | permutation, 256 hosts | permutation, 32 spines |
|---|---|---|---|---|
| 16 | 1.11 | 48 | 1.17 | 1.10 |
| **32** | 1.29 | 68 | 1.13 | 1.08 |
| 64 | 1.40 | | | |
| SRv6 | 1.08 | 34 | 1.10 | 1.07 |

Fewer paths find a fault sooner, and more fill a wide fabric better. 32 stays, since a healthy step is the common one.

## What the soak found

| seen | cause | mend |
|---|---|---|
| 16 of 500 seeds blamed a sound peer | An echo to the host itself never leaves it, so a host that was cut off believed in its own link. | An echo is held until a third host has answered. |
| timeouts with nothing broken, and 30,000 challenges in 2,000 round trips | "By every path" was 128 copies. They delayed the answers, which started more. | A check takes 16 paths and gets one answer. A repeated challenge goes 16 times, or 4 under overload. |
| hosts that never fell silent | Each dead path to each peer had its own silence check. | None there. Full-size scouts give the evidence, and find wrong MTUs too. |
| on real daemons, no way found among the last 20 ports | Checks widened only while they came quickly, and opens had grown rare. | They widen by the number that went unanswered. |
| a call stuck with three spines of four dead | Our first limit on challenges, 4 copies, was too low: clocks differed, and both ways had to pass at once. | The 16 above. |

A check at the first sign of trouble, and not the fourth, gained nothing (1.73 either way on 4 MiB) for five times the checks.

## Delays with no priority class

References queue like data, so their mean hides the queue, and a moving minimum creeps up under one that stands. Round trips have no drift, and bound the base from below.
That was enough until queues were long. The first four rows below are what was left, and the last two what the mends must not spoil:

| | first version | mended | SRv6 |
|---|---|---|---|
| 63 hosts send to one | 1.24, with 43,000 packets sent again | 1.05 | 1.07 |
| a ring on a quarter of the uplinks that it needs | 2.14 | 1.09 to 1.24, on five seeds | 1.09 |
| half the uplinks, and a rate 40 times too high | 1.83 | 1.20 | 1.24, with the true rate |
| 64 hosts at 250 Mb/s that are told 20 Gb/s, in runs of 4 | 1.83, 2.20 | 1.30, 1.29 | |
| 2 ms of jitter at 250 Mb/s | 1.13 | 1.12 | 1.09 |
| a blackhole at 250 Mb/s, three seeds | 1.13 to 1.18 | 1.16 to 1.18 | 1.09, on one |

The first two mends were timed together, with rarer scouts, and each of the others when it was added:

- **The open's round trip.** In an incast the first reference already meets a full queue, so drops looked like faults and shrank no window. This took the first row to 1.05.
  Our first form believed any excess over the open's, which took jitter for a queue: 1.28 in the fifth row. It now counts only above half a buffer.
- **Slowness.** A lane scales its packet time by the queues that it sees, as far as its delivered rate agrees. That took the third row to 1.20.
  The rate alone would take an incast for a slow link, and the queue alone a stall.
- **A floor of 32 packets.** With slowness alone, windows shrank for the queues that paths make by meeting. 16 hosts of the fourth kind went from 1.65 to 1.31.
- **Cutting unused room when a buffer is half full** took the second row from 1.93 to between 1.09 and 1.42. Cutting it at any delay cost 0.09 under jitter.
- **No growth while half is unused** brought the worst of those seeds from 1.42 to 1.24.

Wrong guesses: that full-size scouts caused the second row's collapse (spacing them left 1.93), and that pauses for a standing queue would help (no change). These were changes of a line, and were not committed.

## Larger fabrics

With `auto` and four faults in mid-step, 256 hosts take 1.06 for 64 MiB, and 2,048 take 1.14 for 32 MiB, in 4.6 GB of memory. Racks of 1 to 8 hosts take 1.07 beside a blackhole.
With 1% lost on every uplink, `auto` takes 1.11 and a ring 1.26.

## Still open

- A short call pays for a fault, since each pair finds it alone: 1.73 for 4 MiB, against 1.44.
- Hosts that do not know their racks cannot keep a sum off thin uplinks: 1.9 with half the uplinks and shallow buffers, against 1.07. They now [presume their racks](bare-lists.md), which serves a list in the racks' order.
- Runs of packets meet on a spine by chance, which costs up to 0.09 on slow links.
- No simulated routing protocol takes a dark link out of the hash, and so none moves the flows that were sound.
- In about one seed of `--hashed --survivor` in 500, hosts are still answering stale packets when the run ends, as a link at a thousandth of its rate empties its queue. That and two timeouts are among [the failing seeds](../tests/open_bugs/failing_seeds.txt).
