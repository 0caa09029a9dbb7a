# Slices on real machines

> **Proof.** A rack that is short of processor time loses by handing its sums to other racks, so work now stays in its rack. Slices then cost the main job no time, and gain it none.

## The questions that need many machines

A starved rack was last in every call [at full size](cost-with-many-peers.md). If it hands its duties over, its daemons move half the bytes, but all of them then leave its machine, through a tunnel that uses the same cores.
One machine has no such tunnel. So: does the rack gain or lose? Why is a first call slow on such VMs? Does [plain IP](hashed-paths.md) work, and how fast, on 128 machines with nothing between the hosts? And what does the main job take at full size, with slices in `auto`?

## A starved rack must keep its work

A VM that its hypervisor starves gets about two cores, so one rack's VM had six of its eight switched off. That makes the starvation steady, and needs only a few racks. Each had 32 hosts at 250 Mb/s, which summed 128 MiB. The ideal is 8.6 s.

| 9 racks, at 9a6ff86b | seconds for each call | the slow rack's core-seconds a call: daemons, leaf, tunnel and the rest | a sound rack's daemons |
|---|---|---|---|
| two levels, planned once | 19.9, 14.3, 11.7 | 13.2, 5.7, 3.9 | 17.2 |
| slices, with deputies in other racks | **32.9, 28.9, 36.0** | 29.5, 9.8, 27.0 | 33.7 |

We had hoped that this was the way to 1.2, since simulation gave 1.97 against 3.10. But the simulator charges nothing for crossing a rack's uplinks, and here the rack's traffic through them grew from 0.5 GB a call to about 8.
The tunnel dropped 7% of what the rack sent, probes too, so **33 sound links were blamed.** Oversubscribed uplinks showed the same loss in simulation. Work now leaves a rack only for cables that are known to be slow.

| 4 racks, in turn, after that mend | seconds for each call | the slow rack's daemons | acknowledgements and scouts for 100 of data | packets dropped |
|---|---|---|---|---|
| slices | 22.8, 16.3, 17.9; 17.8, 13.9, 16.8 | 14.8; 15.3 | 20 and 6.0 | 0.17%; 0.11% |
| planned once | 20.0, 16.7, 16.7; 15.3, 15.9, 14.1 | 14.7; 14.5 | 13 and 2.4 | 1.7%; 0.6% |

The hypervisor also withheld 1.9 to 3.7 cores from a second rack in those runs.

## Where two cores go

`perf record` over the slow rack's VM, with AVX2 and the plan of 9a6ff86b, in core-seconds for one call:

| | daemons | the leaf |
|---|---|---|
| the kernel copies, and clears new pages | 2.2 | 3.2 |
| the rest of the kernel | 3.2 | 2.2 |
| tags | 1.9 | |
| placing and summing | 1.4 | |
| checksums and headers | 0.2 | 0.3 |
| all else, in which no function has over 0.12 | 4.8 | 0.7 |
| in all | 13.7 | 6.4 |

With the tunnel that is 22 to 24 core-seconds, so two cores cannot beat 1.3 of the ideal. Half of it is the kernel's work for two crossings of each byte.

**A first call costs 4.5 core-seconds more,** all of it the clearing of new pages. Each host touches 64 MiB of scratch for the first time, and these VMs take 2.2 s to back a GB.
Less scratch would take from what slices gain beside a late host, and touching it beforehand would cost every client that never makes a large call. Operands could instead wait in the part of the output that has no result yet. That is not built.

A tick of 16 ms in place of 8 took 15.8, 12.5, 12.4 and 15.1 s against 18.5, 17.0, 14.7 and 14.3, with half the drops. The processor time was the same, and another rack's steal was not, so that one pair proves nothing.

## At full size

`scenarios/run-full-size.toml` ran once at 1c1bd000, where `auto` slices it, on 64 VMs of 8 cores and 32 of 2, after `weft init --cores 8 --port 7000 --mtu 60000`.
Every byte was right, exactly the five failed directions were blamed, and each call shown had one plan.

| seconds for a call of 128 MiB | median | over the ideal | the first | the second | the worst of the rest | cores withheld: median rack, worst |
|---|---|---|---|---|---|---|
| the ideal; the limit, which counts two levels' bytes | 8.59; 8.74 | 1; 1.02 | | | | |
| [before](cost-with-many-peers.md), on other VMs | 13.2; 12.3 | 1.54; 1.43 | 15.5; 37.1 | 12.4; 17.1 | 15.0; 14.2 | 0.5, 2.8; 0.4, 3.5 |
| **now** | 12.2 | **1.43**; worst 1.87 | 15.7 | 13.8 | 16.1 | 0.4, 3.1 |
| Gloo just after, with no switches, tags or shaping (5 calls) | 5.9 | 0.69 | 5.9 | 7.0 | 8.2 | 0.3, 3.0 |

**That is no gain,** and the goal of 1.2, and 1.6 at worst, is missed. The first call took 1.29 of the median, which is within the third that is allowed, in this one run.

| seconds, the median call | half of the hosts | 90% | the last |
|---|---|---|---|
| a row's operands have arrived | 7.8 | 8.8 | **11.4** |
| a column's operands | 9.8 | 10.7 | 11.4 |
| a column's results | 10.3 | 11.0 | 11.5 |
| a row's results, and the end | 12.0 | 12.1 | 12.2 |

Until 90% had finished, a port was sending for 73% of the time, waiting for the pacer 8%, for inputs 3% and for a window or a grant 4%, and had nothing left for 12%. Its thread computed for 4%, waited for a core 1%, and lost 7% to the hypervisor.
**The last were last because their machine was starved, in 23 calls of 23:** by 57% in the median call, and by 69% in the slowest.

| the median rack's core-seconds for a call | daemons | for each GB | the leaf | ranks | the tunnel and the rest |
|---|---|---|---|---|---|
| the first run before, on like processors | 17.0 | 1.9 | 5.1 | 1.4 | 5.3 |
| now | 16.2 | 1.9 | 4.9 | 1.4 | 5.1 |
| Gloo | 11.3, with its ranks | 1.3 | | | 4.2 |

For 100 packets of data, hosts sent 23 acknowledgements, 5.0 scouts, 2.0 probes, 1.9 references and 1.3 others. So **25% are not data,** where it was 22% and the limit is 20%. That is the price of slices. Switches dropped 0.6% of the data.
Verdicts took 7 to 16 s, and data left a failed link up to 33 ms after its verdict.

A short run of the plan that is made once, on the same VMs, ended at once with no result, and its message was not kept. So the two plans have been compared only on four racks.

## What stands in the way

A starved rack is slow as a whole, and here no other rack can take its work for less than it costs to do. It needs 22 to 28 core-seconds for a call, and gets two or three cores.
The leaf and the tunnel, which belong to the testbed, are about two fifths of that. Daemons that met their limit of 1.2 core-seconds a GB would save 6, which we reckon would bring the median call to about 1.2.
