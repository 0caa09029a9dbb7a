# Which all-reduce, and how its rounds overlap

> **Collectives and clients.** Which algorithm `auto` takes, and how rounds overlap.

The ring is best for the 3 GB tensor, but over 2,048 hosts it has 4,094 steps of about 3 us, so it
cannot end in less than 12 ms. Training frameworks send buckets of tens of megabytes, whose ideal is
1 to 3 ms. And halving-doubling, the usual answer, needs a power of two and ignores the topology.

All figures are from simulated time at 400 Gb/s, by `bench/allreduce_sweep.py`: the median of three
steps in microseconds and, in brackets, over the bound of the hosts' links. Unless said otherwise
there are 8 hosts on a leaf and 8 spines, ranks are packed, and the commit is 7424b84.

## The candidates

| hosts | size | ring | halving-doubling | recursive doubling | circulant | two levels | auto |
|---|---|---|---|---|---|---|---|
| 13 | 4 KiB | 78 | | 23 | 38 | 26 | 23 |
| 13 | 1 MiB | 86 | | 115 | 66 | 55 | 55 (1.43) |
| 13 | 4 MiB | 179 | | 431 | 180 | 178 | 179 (1.16) |
| 128 | 4 KiB | 753 | 62 | 37 | 73 | 43 | 37 |
| 128 | 512 KiB | 759 | 70 | 91 | 79 | 51 | 51 (2.44) |
| 128 | 4 MiB | 761 | 200 | 626 | 201 | 210 | 210 (1.26) |
| 128 | 16 MiB | 765 | 708 | | 715 | 715 | 715 (1.07) |
| 128 | 64 MiB | 2,785 | 2,782 | | 2,789 | 2,780 | 2,785 (1.05) |
| 127 | 4 MiB | 755 | | 726 | 204 | 224 | 224 (1.35) |
| 127 | 16 MiB | 760 | | | 715 | 772 | 772 (1.16) |
| 127 | 64 MiB | 2,785 | | | 2,789 | 2,918 | 2,785 (1.05) |
| 127, 4 spines | 4 MiB | | | | 378 | | 247 (1.49) |
| 127, 4 spines | 16 MiB | | | | 1,466 | | 805 (1.21) |

At full size (32 hosts on a leaf, 32 spines, random placement, one step):

| | 4 KiB | 1 MiB | 8 MiB | 64 MiB |
|---|---|---|---|---|
| halving-doubling, 2,048 hosts | 120 | 139 (3.31) | 417 (1.24) | 2,853 (1.06) |
| auto, 2,048 hosts | 52 | 87 (2.07) | 386 (1.15) | 2,833 (1.06) |
| auto, 2,039 hosts (a prime) | 53 | 87 (2.07) | 402 (1.20) | 2,906 (1.08) |

**Chosen:** the ring in leaf order when it hides its latency, two levels in the middle, recursive
doubling for the smallest. The flat circulant pattern (Träff, 2024) is up to 9% quicker than two
levels when the leaves are uneven and the fabric is whole. But it puts nearly every byte on the
spines, and with half of them gone it is 1.8 times slower. Failed links are the case that we are
built for, so it serves only inside a level.

Two thresholds were wrong at first. The ring waited for blocks of a whole round trip across the
spines, but most of its hops stay within a leaf: over 100 hosts at 16 MiB it already took 709 where
two levels took 735. It now goes by the average hop. And uneven leaves were recut into equal rows
whenever they would cost 3% of the bytes, which for a small tensor is nothing, while rows that
straddle leaves cost latency: 256 KiB over 100 hosts took 64, and now takes 51.

A third threshold ignored oversubscription. With 16 hosts on 4 uplinks, one of them down, two levels
took 1.36 of the bound for 32 MiB over 256 hosts, and the ring 1.10 although it waited on its latency.
They cross at about 26 MiB, and `auto` now allows for that.

## Overlapping the rounds of halving-doubling

128 hosts, placed at random. Commit fd756a2 has the switches (`--set ordered_rounds=0` and so on).

| | 1 MiB | 4 MiB | 8 MiB | 32 MiB |
|---|---|---|---|---|
| **as built** | **99** | **211** | **379** | **1,409 (1.06)** |
| each round in address order | 106 | 223 | 413 | 1,438 |
| no round lands in scratch | 134 | 240 | 404 | 1,428 |
| every round lands in scratch | 99 | 213 | 379 | 1,416 |
| two slices, one filling the other's waits | 104 | 210 | 393 | 1,450 |

- *Order.* A round sends first what the partner must pass on next, and the gather sends first what it
  has held longest. The next round can then start when this one is half done. The circulant pattern
  gets this for nothing if each seat's window ends with its own block rather than starting there.
- *Landing.* A range that is reduced as it arrives holds its sender back until the other operand is
  there, which costs a trip for the grant. Landing it in scratch costs a copy instead. Doing so for
  rounds shorter than four latencies gives all the gain and copies little.
- *Slices* were expected to hide the middle rounds, and lost. They did no better for two levels
  (4 MiB over 128 hosts: 210 whole, 209 in two; over 100 hosts: 211 and 236). The likely cause, not
  confirmed, is that a host then hears from two senders at once and its last hop slows both.

## Still open: uneven leaves

One short leaf among leaves of 8 should cost two levels 1.5% by its bytes, and costs 8% (772 against
715). With leaves of 32 it costs 3 to 4%. The guess was that the short leaf's hosts, which each serve
two columns, were being asked by both at once. Ordering the columns so that they would not be
(479994c) gave 763 there, and made 4 MiB worse (234 against 224), so it was removed.
