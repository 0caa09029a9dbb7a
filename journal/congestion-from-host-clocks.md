# Sensing congestion with the hosts' clocks alone

> **Placing packets.** One-way delays against references in the priority class replace the switches' stamps, and win in a rough world.

**The problem.** The first design's switches stamped three queueing delays into each packet, credited
idle time, and trimmed what did not fit. No switch on sale does that. Without the stamps, the old code
took 1.5 times the ideal with 8 paths, and collapsed in an incast. Its last commit with them is `09204ec`.

Figures are simulated p99 slowdowns on one seed unless a range is given, and move by about 0.02 between
seeds, or 0.1 with two paths. "Rough" means cables of 1 to 2.5 us and up to 4 us of jitter at hosts.
Names in `this type` are files in `scenarios/` or `scenarios/wider/`. The other cases are those files cut
to 8 or 12 leaves, without their faults where failure detection would have blurred the comparison.
`weft sim FILE --set NAME=VALUE` changes any gain.

## The base of a one-way delay

A receipt brings back a packet's time of arrival less its time of sending. Queueing is what is left after
taking off a base: the clocks' offset, the cables, and the receiver's lateness.

The usual base is a moving minimum, as in LEDBAT. We argued it away before building it. A receiver that
handles packets up to 4 us late, in order, is nearly always 3.5 us late under load and only 2 us when
idle. Against a minimum that is a standing queue, for which the window would give up a tenth of its rate.
A round trip in place of a one-way delay needs no clocks, but adds the way back and a second host's jitter.

So one packet in 33 is a *reference* in the priority class. It meets the same offset, drift and lateness
as data, and no queue, and the base is the references' recent **mean**. They cost 0.1% of the link. They
also teach each path's extra length: without that (`path_base_gain=0`) a rough ring went from 1.079 to
1.091, and a rough permutation on 8 paths from 1.152 to 1.173.

| 256 to 384 hosts, rough, no link failed | stamps | host clocks |
|---|---|---|
| ring, all paths | 1.091 | 1.043 |
| the same with two slow links | 1.185 | 1.051 |
| permutation, 8 paths | 1.240 | 1.12 to 1.15 |
| halving-doubling, 8 paths | 1.123 | 1.10 to 1.12 |

The old design loses here because it took its round trip from the configuration.

## What went wrong on the way

- **Timing the round trip by a reference's path.** We matched a reference to its receipt by the path it
  took, and sometimes matched the wrong one. Such hosts believed in a round trip of 3 us, and took 1.68
  where they now take 1.21. The acknowledgement now echoes the time of sending.
- **A base that could only fall.** One damaged timestamp put a base a second too low, and its host sent
  a packet a millisecond for a minute. The time is now under the tag, and eight late references in a row
  replace the base, since a clock can also step.
- **Judging the last hop by the count of senders.** In an all-to-all, 150 senders want each receiver and
  none of them queues there, so the window for the uplinks learnt nothing: 1.65, with 14% sent again.
  The receiver now says whether its link is full, which it can see: 1.30 at once, and 1.22 to 1.27 since.
  Stamps gave 1.17.
- **Taking a slow last hop for a crawling path.** Its queue grows faster than a mean follows, so every
  path seemed far above the others. Two long delays in a row are now taken as common to all.

## Weights, and their margin

With gains in units of the empty round trip, doubling them cost a smooth permutation on 8 paths 1.068 to
1.132, and feedback two round trips late cost 1.301. The rough one wanted the doubled gains (1.151 to
1.106), because its round trip is longer. The unit is now the measured loop, queues and lateness included.
Gains of 0.35 and 0.1 then gave 1.082, twice those 1.069, and late feedback 1.132. We took 0.6 and 0.15.

Windows at first heeded every packet's delay, and so slowed down for an imbalance that the weights were
about to mend. Heeding the lower delays and 0.3 of the rest gained 0.01 to 0.05 (`excess_part`).

We later raised them to 0.9 and 0.25, and lowered the windows' gain from 0.5 to 0.35. The case was a rough
halving-doubling of 48 MiB on 512 hosts with 8 paths, where each round starts blind and fills a buffer within a round trip:

| share, weight, window | four seeds | a healthy permutation at twice the first two (1.06 at the defaults) |
|---|---|---|
| 0.6, 0.15, 0.5 | 1.23 to 1.29 | |
| 0.9, 0.25, 0.5 | 1.20 to 1.28 | |
| 0.6, 0.15, 0.35 | 1.22 to 1.33 | |
| 0.7, 0.22, 0.35 | 1.16 to 1.36 | 1.10 |
| **0.9, 0.25, 0.35** | 1.17 to 1.25 | 1.17 |

So the margin at twice the gains is the price of room under the promise, and we paid it. Laying a drop on one path to
that path's weight, and not to the windows, seemed right and gained nothing (1.27 to 1.30 at the old gains).

## Two paths: the real loss

Idle credit told a host which spare had room. An empty queue does not: the link may be 95% full.
`sim-two-paths` took 1.17 with stamps and takes 1.24 to 1.35 now. With the old price on a swap no host ever
swapped (1.5 to 1.8); cheap swaps for everybody cost 8 paths up to 0.1. The chance of a swap now falls
with the square of the paths in use. A steeper target (`target_rise=1.6`) gave 1.26 to 1.31, but overloaded
shallow buffers for 2.2 ms.

## Incast without trimming

2,047 senders through a buffer of 62 packets each send once in 170 us. Three changes mattered.

| `sim-shallow-incast` | slowdown | sent again | longest overload |
|---|---|---|---|
| stamps and trimming | 1.075 | 11% | 5.0 ms |
| host clocks, the usual target | 1.204 | | 2.9 ms |
| a target of 0.45 of that among many senders | 1.189 | 9.7% | 0.6 ms |
| and spacings drawn at random | 1.090 | 4.4% | 1.0 ms |
| and no growth for 32 receipts after a drop | 1.093 | 4.3% | 0.6 ms |

We spent a sweep on the gains before looking at a trace. It showed a queue half full on average that
still dropped 13%: senders with equal spacings had kept the bunches in which they started.
