# Slices on real machines

> **Proof.** A rack that is short of processor time loses by handing its sums to other racks, so work now stays in its rack. Slices then cost the main job no time, and gain it none.

## The questions that need many machines

A starved rack was last in every call [at full size](cost-with-many-peers.md). If it hands its duties over, its daemons move half the bytes, but all of them then leave its machine, through a tunnel that uses the same cores.
One machine has no such tunnel. So: does the rack gain or lose? Why is a first call slow on such VMs? Does plain IP work, and how fast, on 128 machines with nothing between the hosts? And what does the main job take at full size, with slices in `auto`?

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
