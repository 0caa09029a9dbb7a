# Slices beside reliefs, and not in their place

> **Collectives and clients.** `auto` slices its calls on large racks, and still takes a relief for a cable that is known to be slow. Slices alone lost three public scenarios, so epochs, sponsors and disputes stay.

## The problem

[The sliced all-reduce](sliced-all-reduce.md) goes by progress, and never starts a call again. [Reliefs](shares-and-epochs.md) go by the states of cables, and need hosts to agree on a plan.
The intention was to make the first `auto` and to delete the second, provided that no public scenario lost a limit.

## The check

`auto` was made to choose slices always, with no relief. Each figure is a step's simulated time over its ideal, on the file's own seed. The files that are meant for real processes were simulated too.
The two largest were cut to four racks, since the machine was short of processor time. A row has m hosts.

| scenario | m | steps | reliefs | slices | limit |
|---|---|---|---|---|---|
| run-slow-cable | 8 | the one in which a cable falls to half | 1.20 | 1.41 | 2.3 |
| | | later ones | 1.09 | **1.48 to 1.51** | 1.5 |
| run-planes | 8 | beside a dead port | 1.07 to 1.08 | 1.12 to 1.14 | 1.2 |
| | | the one in which a leaf dies | 1.15 | **1.46** | 1.3 |
| | | later ones | 1.10 to 1.11 | **1.93 to 1.99** | 1.2 |
| many-peers | joined racks | healthy | 1.091 | **1.112** | 1.095 |
| slow-cables, four racks | 32 | the one in which two cables slow | 1.24 | 1.26 | 2.3 |
| | | later ones | 1.11 | 1.20 | 1.3 |
| bfloat16, four racks | 32 | the one in which a cable slows | 1.17 | 1.12 | 2.0 |
| | | later ones | 1.08 | 1.15 to 1.17 | 1.25 |
| eight-lanes | 32 | healthy | | 1.04 | 1.08 |
| auto-prime | 16 | four faults | | 1.09 to 1.13 | 1.3 |
| run-bfloat16 | 8 | one fault | | 1.06 to 1.11 | 1.3 |

- **The slow cable is no matter of tuning.** A host that hands over everything still carries 1 + 3/m tensors, where a relief leaves it 1. At half rate in a row of 8 that allows about 1.4, and 1.10 is promised. In the unit tests' rows of 4 it allows about 1.8, against their limit of 1.35.
- **The dead leaf was a bug,** since mended: the rack handed its work to other racks, over the very uplinks that it had lost, and so fell further behind.

So the guess that slices could do all that reliefs do was wrong. Every earlier comparison had rows of 16 or more, and no cable under three quarters of its rate.

## The options

| option | outcome |
|---|---|
| Slices alone | Loses the limits above |
| Let a deputy take the home's place in its column too | That would bring the load to 1. But each deputy must then know the worker in every other row, so logs must reach whole columns and their deputies. Not built |
| Reliefs alone, proposed also for a host that lags its row | A throwaway patch gave 1.29 for a paused host and 1.61 for a late one, which is better than slices. But it needs scratch for the whole tensor, makes the bits of `auto` depend on timing, and starts the call again on every host. On 2,048 hosts a threshold of a tenth fired falsely. Not built |
| **Slices as the usual plan, and a relief for known cables** | Chosen. No step beside a cable that has long been slow or dead changes |

## The design

A call with an empty relief is sliced if most of its hosts are in racks of 16 or more, and its tensor has six slices for each lane. `auto-fixed` has no relief to lose, and so slices from racks of 8.
A group that is spread over many racks keeps the fixed plan.

So does a tensor of under 16 KiB for each host. A sliced plan has state, and cannot be copied from the daemon's cache, which takes 10 to 30 us. To make one for up to 128 MiB takes 60 to 70 us on 32 hosts, 120 to 180 on 256, and 340 to 550 on 2,048 (the best of five, on a busy machine). The test of that cache found this.

To the disputes, the sliced plan is only another least plan. That took three things:

- **A host's sponsor is one of its partners,** so that a log goes there, and the sponsor has accepted the host's ranks before any data leaves. Only the last host of each row needed this.
- **A relief keeps nothing of a sliced plan.** So a call that is under way gives way only if starting again is estimated to be quicker, or if two hosts have parted. Otherwise the deputies carry it to its end, and the next call has the relief.
- **A stream that may grow holds nothing back** while it has all that is planned so far. A host may propose a relief only while it holds back a sum that all need.

At first no relief of such a call kept its first epoch, even when one relief followed another. A step with cables that kept slowing and healing then took 2.71 instead of 1.48. It takes 1.61 since that was mended.

`weft soak --with-slices` now uses `auto` in two seeds of three, and goes with `--disputes`.

## Measured

| step | before | after |
|---|---|---|
| two racks of 16, 16 MB: a cable falls to half in mid-step; the next step | 1.35; 1.11 | 1.37; 1.11 |
| the same with 64 MB | 1.17 | 1.23 |
| slow-cables on four racks: healthy; two cables slow; the next step | 1.049; 1.24; 1.11 | 1.051; 1.26; 1.10 |
| bfloat16 on four racks: healthy; a cable slows; the next step | 1.052; 1.17; 1.10 | 1.055; 1.14; 1.11 |

Cut to three or four racks, these public scenarios keep their limits with slices: rough-auto 1.057, oversubscribed 1.056, the first two steps of planes-faults 1.059 and 1.090, and survivors 1.07, with a longest step of 28 ms.

## Every collective may forward

Only a call with a relief or with slices could ask a third host to forward. So `auto-fixed` would have succeeded between parted hosts on large racks, and failed on small ones, as all other collectives did. That condition is gone.
Simulated, on 8 hosts with two planes of 25 Gb/s, of which two have no plane in common. These are later steps, in ms. Before, all but `auto` timed out.

| | 8 KiB | 8 MiB |
|---|---|---|
| `auto`, by a relief; its ideal | 0.04 | 3.0; 2.7 |
| `auto-fixed` | 0.06 | 5.4 |
| halving-doubling | 0.08 | 9 to 14 |
| ring | 0.11 | 29 |
| all-to-all | 0.01 | 3.9 to 4.7 |

Forwarded data earns no receipts, which is the likely reason why it is so slow.

## What stands in the way

- A group with one slow cable or dead port has a fixed plan, and waits for late hosts as before. Slices on a relief's grid would mend that. They need guests and unequal shares.
- Racks of under 16 hosts, and groups that have few hosts in each rack, gain nothing under `auto`.
- Cables that keep slowing and healing. On a fresh draw, with 48 hosts, five steps of `auto` took 1.24 to 1.51, and of slices alone 1.19 to 1.43. So to put off reliefs would gain 0.04, and not reach 1.3.
- The bits of `auto` still depend on cables. A relief that kept the rows, and changed only the shares, would not change them.
