# Small tensors: a charge for packets, and a measured round trip

> **The two drivers.** The cost model charges for packets, and a group's id carries a measured round trip.

**The problem.** `auto` chose by rounds and bytes, with a round trip taken from the cluster file. Where processors are the limit, packets matter more than
either, and on a real network the file's round trip is only a guess. [Collectives](../docs/collectives.md#what-auto-chooses) describes the result.

## Fewer packets

With [tickets](tickets.md), recursive doubling over 64 hosts still sends 384 packets of data and as many acknowledgements. These are median steps in milliseconds,
in three runs of 40 steps with each plan forced. 64 hosts on kernel switches shared a VM of 32 cores, which often waited for its own host, most of all in the second and third runs.

| plan | packets of data, for each in the tensor | 8 B | 4 KiB | 16 KiB |
|---|---|---|---|---|
| recursive doubling | 384 | 4.3, 6.6, 4.6 | 4.3, 6.6, 11.0 | 9.1, 14.8, 8.8 |
| a leader for 2 hosts | 224 | 3.9, 4.6, 4.8 | 4.2, 4.7, 3.8 | |
| **a leader for 4** | 160 | **3.7, 4.7, 4.5** | **3.8, 4.7, 3.7** | 8.3, 9.0, 8.1 |
| a leader for 8 | 136 | 3.8, 4.1, 5.4 | 4.2, 4.1, 4.0 | |
| a leader for 16 | 128 | 4.3, 4.8, 6.4 | 5.8, 5.8, 5.5 | |
| a leader for 4, and one for 4 leaders | 128 | 3.5, 4.1, 5.7 | 3.8, 4.1, 3.5 | |
| two levels | 136 | | | **5.4, 7.3, 5.4** |

On a quieter VM, 8 B took 3.7, 3.8 and 3.8 ms by recursive doubling, and 3.1, 2.9 and 3.3 with a leader for 4. The model now makes the choices in bold. It used to take recursive doubling
for all three sizes. A second tier of leaders may be 5% quicker, which is within this noise, and was left out.

A plan's time is its longest chain of rounds, in which a packet takes the longer of its time on the link and `packet_cost`, plus all hosts' packets divided among the cores that they share.
A trace of the daemons showed about 70 us to send one packet through the kernel's switches, so a packet and its acknowledgement are charged 150 us. That figure has been tried on this one shape and kind of machine.

**What is left.** In that trace the last rank woke 0.8 ms after the common start, and its daemon had the call at 1.1 ms. Half the hosts had finished at 2.5 ms and the last at 3.1,
since a woken process often waits some tenths of a millisecond for a core. Three remedies failed, at 8 B with a leader for 4:

| | ms |
|---|---|
| as built | 3.1, 2.9, 3.3 |
| no limit on a daemon's wake-ups | 3.1, 3.4, 3.5 |
| the same, and it looks every 100 us while an operation runs, as Open MPI's ranks do here | 3.5, 3.5, 3.7 |
| the same, and it spins | 2.8, 4.0, 15.8 |

[The performance page](performance-before-0.3.md#small-tensors) has the rivals. Weft is ahead at 8 B and 64 KiB, and 7% behind Open MPI at 4 KiB.

## One round trip for all ranks

| option | verdict |
|---|---|
| each host chooses, and the greatest choice wins, as for [slow cables](slow-cables.md) | A dispute costs a round trip or more, and an operation that may have one gets no tickets. |
| the controller sends it with the path sets | Hosts hear of a new value at different times, and operations would fail meanwhile. |
| an all-reduce of the hosts' values when the group forms | Forming a group waits for nobody today, and the first operation would pay for it. |
| **the host that draws the group's id puts its value in it** | Chosen. Ranks with different ids never meet, and a restarted daemon is told the id again, so there is nothing to agree on and no packet is sent. |

The price is that the value is one host's and never changes within a group, that a daemon which has sent nothing has none, and that 96 of the id's bits are secret instead of 128.
It is the shortest round trip and not the mean, since a small tensor meets no queues, and the mean among busy hosts would bring back recursive doubling at 64 KiB.
The lab's own fabrics leave `auto_measures` off. Their delays are known, and `auto` there keeps its bits from one group to the next.

## What each gains in simulated time

`bench/small_tensors.py` runs 64 hosts at 400 Gb/s, which are told that a cable takes 1 us. The figures are `auto`'s step over that of the best algorithm that can be named. The charge is 85 ns, a full packet's time on the link.

| true cable | size | best named, us | neither | measured | charged | both |
|---|---|---|---|---|---|---|
| 100 ns | 8 B | 5.8, recursive doubling | 1.00 | 1.00 | **0.85** | 0.85 |
| 100 ns | 4 KiB | 7.3, recursive doubling | 1.00 | 1.00 | **0.98** | 0.98 |
| 100 ns | 16 KiB | 9.4, recursive doubling | 1.00 | 1.00 | 1.00 | 1.00 |
| 100 ns | 64 KiB | 11.7, two levels | 1.07 | **1.02** | 1.07 | 1.02 |
| 100 ns | 128 KiB | 12.9, two levels | 1.63 | **1.02** | 1.63 | 1.02 |
| 100 ns | 256 KiB | 17.1, two levels | 1.00 | 1.00 | 1.00 | 1.00 |
| 100 ns | 1 MiB | 49.1, halving-doubling | 1.03 | 1.03 | 1.03 | 1.03 |
| 1 us | 8 B | 25.6, recursive doubling | 1.00 | 1.00 | **0.82** | 0.82 |
| 1 us | 4 KiB | 27.1, recursive doubling | 1.00 | 1.00 | **0.86** | 0.86 |
| 1 us | 16 KiB to 1 MiB | 32.7 to 63.9 | 1.00 | 1.00 | 1.00 | 1.00 |
| 10 us | 8 B, 4 KiB | 224, 225, recursive doubling | 1.00 | 1.00 | **0.82** | 0.82 |
| 10 us | 16 to 128 KiB | 267 to 270, recursive doubling | 1.00 | 1.00 | 1.00 | 1.00 |
| 10 us | 256 KiB | 272, recursive doubling | 1.14 | **1.00** | 1.14 | 1.00 |
| 10 us | 1 MiB | 293, recursive doubling | 1.08 | **1.01** | 1.08 | 1.01 |

Both stay. The measurement matters only between the true and the configured threshold, and there it saves up to 37%. The simulator's packets take no processor time, so the charge gains there
only by bringing in leaders, which need five rounds where recursive doubling needs six. `weft init` writes no charge for external switches, since we have measured none on real adapters.
