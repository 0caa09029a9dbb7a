# Why lanes cost the network, and windows that they share

> **The two drivers.** Eight lanes took a simulated all-reduce from 1.03 of its ideal to 1.27. Divided windows were only one of four causes.

**The problem.** `scenarios/wider/sim-eight-lanes.toml` took 1.27 of its ideal, and 1.03 with one lane. Each lane had its own windows, for a Kth of the link. We suspected those.
Smaller cases were worse: 1.63 for 32 MiB on 64 hosts, and 2.30 for an all-to-all. All figures here are simulated slowdowns at 400 Gb/s with jumbo packets, from one seed.

## Finding the causes

The 64 hosts, with eight lanes. One lane takes 1.06. No setting helped enough: the best, `buffer_part = 0.8`, gave 1.17.

| tried | slowdown | packets dropped |
|---|---|---|
| nothing | 1.63 | 1,772 |
| one set of windows for all lanes | 1.18 | 1,266 |
| each lane takes the whole link for its own | 1.23 | 10,155 |
| one packet to each peer in turn, not four | 1.23 | 97 |
| each lane takes its peers in another order | 1.17 | 42 |
| that, and one set of windows | 1.07 | 0 |
| that order, and each lane starts with the host's whole window | 1.08 | 4 |

So the guess was half right. The causes were:

1. **Lanes marched in step.** Each sends four packets to one peer after another, in the same order. A receiver got 32 at once from each sender, and its buffer holds 117. Now each lane starts further along (`Stream::precedence`).
2. **Windows under one packet are paced,** at just their fair share, and time that they lose is never made up. Among 34 senders, one lane had five packets, and each of eight had under one.
3. **Lanes go through the stages side by side,** so eight slices in each are like eight in all, and hosts that fall out of step overload each other for longer. Each lane now has as many slices as one alone.
4. **Acknowledgements waited K times as long,** for eight packets of their own lane. The wait now grows only up to four lanes.

The table's last row needs nothing shared, but left an all-to-all at 1.25, an incast at 1.15 with 20 times the drops, and half the uplinks at 1.14. So windows are shared.

## Sharing without a lock

A window's state is one cache line of relaxed atomics. The count in flight is exact. Two lanes may undo each other's steps of the size, which only lowers the gain a little.
Nothing wakes a lane when another makes room, so each may always use a quarter of its even share, paced if that is under a packet. A twentieth did as well, but the simulator's lanes take fair turns and threads do not.
Pacers, delays and paths' weights are still each lane's own. Where the link's rate is only nominal, so are the windows.

The commit "Try shared windows for lanes, with variants" has the first variants. With 16 lanes, on 16 leaves of 4 hosts, where a row's three peers need far more than an even share:

| tried | slowdown | kept |
|---|---|---|
| any change in the receiver's count resets the window. Its lanes count differently, so that was all the time | 1.39 | no |
| only a change in the same lane's count does; only the lane that raised it may lower it; small changes are ignored | 1.28; 1.34; 1.29 | no |
| a small change rescales it | 1.24 | yes |
| and a packet that fills half the window asks for an acknowledgement | 1.10 | no: a ring then sends 76 for 100 of data, not 27 |
| or they wait as on one lane | 1.12 | no: links of 250 Mb/s take 1.12, not 1.07 |
| or as on four | 1.13 | yes |

Blocks of one packet, for still more slices, lost up to a quarter.

## Results

| | one lane | eight, before | eight | sixteen |
|---|---|---|---|---|
| `sim-eight-lanes` | 1.03 | 1.27 | 1.04 | 1.05 |
| 32 MiB on 4 leaves of 16 hosts | 1.06 | 1.63 | 1.06 | 1.06 |
| 128 MiB on 4 of 4 | 1.03 | 1.10 | 1.04 | 1.04 |
| 32 MiB on 16 of 4 | 1.10 | 1.18 | 1.14 | 1.14 |
| 48 MiB on 4 of 8, with half the uplinks | 1.04 | 1.12 | 1.06 | 1.06 |
| an all-to-all of 64 MiB, on 32 hosts | 1.08 | 2.30 | 1.09 | 1.14 |
| an incast of 8 MiB each | 1.05 | 1.17 | 1.06 | 1.07 |
| 32 MiB beside a cable at half rate, once that is known | 1.09 | 1.17 | 1.10 | 1.20 |
| 16 MiB at 250 Mb/s | 1.05 | 1.07 | 1.06 | 1.07 |

On fresh seeds that scenario took 1.026, 1.032, 1.036 and 1.046 with 2, 4, 8 and 16 lanes.
With eight lanes, before the fourth cause was mended: without the first mend the 64 hosts took 1.20, not 1.07, and without the third the 16 hosts took 1.13, not 1.04.
With one lane, 803 runs of `tools/same_results.py` are the same to the packet.

**Short slices load hosts unevenly.** With three lanes the busiest host carried 1.8% too much, which a test of the account caught. Where a lane has 32 slices or more, a slice now has as many slots for each host.
Half as many slices mended that too, but took the 16 hosts from 1.04 to 1.07.

**One loss is left.** On 16 leaves of 4 hosts, 32 MiB with two lanes went from 1.10 to 1.21, on four seeds. Slices of 32 slots for 64 hosts do that with four lanes too, and shorter or longer ones do not. The cause was not found.
Two bounds on the number of slices only moved the loss to more lanes. On 8 leaves of 4, 16 MiB with two to four lanes lost from 2 to 5%.

**Beside a slow host,** lanes were each three slices ahead with their inputs, and that host received nothing meanwhile. They now go less far.
On real processes, [4 MiB with eight lanes](bugs/many-lanes-delay-a-slow-host.md) went from 1.4 to 1.18, and one lane takes 1.19.

## Sixteen lanes

A reduce on 16,384 hosts has 2^18 streams at its root, so a gate has one more bit for them, and one fewer for its offset: 1 TiB.

An operation that is too small to give 32 packets to each of 16 lanes takes as many as it can, if that is at least four. Otherwise 4 MiB would have gone from four cores to one.

`weft soak --lanes 16` failed 8 of its first 3,600 seeds, and 7 with shared windows. With `--disputes` it failed 5 of 200. None gave a wrong answer or hung.
Nearly all had one cause: each lane repeats its own opens, and the soak slices even a message of 16 packets. Opens and their answers filled a slow cable, which timed operations out, or a sound one, whose probes then made it look lossy.
Beyond four lanes, a host now repeats one open for every 8,000 bytes that its link could carry, and lanes may wait longer for a retry. Of 22 seeds that had failed under some build:

| | still fail |
|---|---|
| before | 13 |
| opens are spaced, by at most a sixteenth of the timeout | 8 |
| by up to a quarter with 16 lanes, retries included (kept) | 4 |
| the same with 4,000 bytes; with 16,000 | 7; 5 |

The 3,600 seeds now have 3 failures, which [are listed](../tests/open_bugs/failing_seeds.txt). In two, a cable at a tenth of its rate leaves each lane a few packets in a timeout. The third was not traced, nor the 2 of 200 that are left with `--disputes`.

## What the first lane carries

It plans each call and copies the plan, while the others wait. More slices make that dearer. In ms on one core, with 1, 8 and 16 lanes:

| | to plan, before | now | to copy a kept plan | the link's time |
|---|---|---|---|---|
| 256 MiB on 4 leaves of 4 | 0.1, 0.4, 0.9 | 0.2, 4.7, 10.9 | 0.01, 0.11, 0.24 | 10 |
| 512 MiB on 4 of 32 | 0.2, 1.6, 3.3 | 0.2, 3.3, 10.3 | 0.03, 0.12, 0.28 | 21 |

**So a group's first call of each size is slower than it was,** which the simulator does not show. Later ones cost the first lane about 2% of a step, so it keeps an even share of the bytes.
`Slicer` looked at every cut once for each lane. One pass has since taken 16 lanes from 14 ms to 8, on a busier machine. Files beside a collective were not measured.

## On real cores

An idle VM of 32 AMD EPYC cores, with 0.4.1 and this in turn. Two hosts sum 256 MiB through DPDK, and each cell has the three runs, in Gb/s.

| cores of a host | 4 | 8 | 14 |
|---|---|---|---|
| 0.4.1 | 51, 52, 53 | 67, 58, 70 | |
| now | 52, 49, 59 | 62, 66, 68 | 72, 60, 75 |
| Gloo | 27, 22, 26 | 35, 35, 36 | 43, 39, 44 |
| the roofline | 99, 98, 96 | 113, 152, 152 | 147, 132, 177 |
| the protocol alone, on 1 GiB, which is no transfer | 324, 324, 356 | 425, 438, 468 | 548, 287, 575 |

The daemons gained nothing, as expected: their links are unshaped, so they share no window, and two hosts have one peer each. The protocol alone does share one, among all lanes, and passes 400 on eight cores.
So what stands between a host and 400 Gb/s here is the work on the bytes: the roofline stops near 150, and the daemons at half of that. The hypervisor withheld cores during the second run.

## Small calls on two lanes

An all-reduce of 4 KiB [seemed to have gone from 92 to 148 µs](lateness-is-not-loss.md#on-a-quiet-machine). On the same kind of VM, each of nine starts of the daemons, in three rounds:

| | µs | median |
|---|---|---|
| 0.4.1 | 103, 133, 96; 137, 148, 164; 129, 116, 96 | 129 |
| now | 115, 104, 151; 177, 146, 284; 149, 96, 136 | 146 |
| now, with no meter of the processor | 97, 104, 136; 268, 171, 199; 107, 95, 95 | 107 |

Every build reaches 96, and 0.4.1 alone spans nearly all of the supposed loss. So no fixed cost was added, and a median of three cannot tell these builds apart. Nine cannot clear the meter either.
Our guess that rank and daemon had come to share a core was wrong: ranks had their own for nearly all calls, in every run.
In slow runs ranks gave up spinning more often: about 20 times in 3,000 waits at 96 µs, 330 at 147, and always at 284. The middle figure is too few to move a median, so it looks like an effect.

**The second lane has no part in it,** so this is no longer listed as a bug. On kernel switches, with one and two lanes in turn and three starts of each, 2,000 such calls woke the first lane 6,092 to 6,421 times with one lane, and 6,240 to 6,452 with two.
Its processor time for a call was lower with two in each pair. The second lane ran 21 to 26 times in all. That machine was busy, so these counts say nothing of why one start is quicker than another.

## A seed that came and went

With shared windows, seed 654 of `--disputes --lanes 2 --lane-lag 4` failed: a host whose own cable had been lossy later called a sound uplink gray. It passes again since later changes that were not aimed at it.
The cause was not traced, and is probably still there.
