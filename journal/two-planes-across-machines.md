# Two planes across machines

> **The two drivers.** Whether a slow or dead leaf's machine still sets the pace.

**The question.** With one plane, 2,048 hosts on 225 VMs took 1.5 to 2.0 of their ideal, probably because one leaf's VM was starved. With two planes, does a slow or dead leaf's machine still set the pace?
One machine cannot tell: there all nodes starve together, and none loses power alone.

**The plan.** First an eighth of `run-planes-many-machines`: 8 racks, a VM for each leaf, one for every 8 spines and one for every 16 hosts. That is enough to starve and kill a leaf's
machine on purpose, and to find how few cores will do. The whole scenario follows only if that keeps its limits.

## An eighth, on 41 VMs of one core

| run | steps, over the ideal | blame |
|---|---|---|
| as it is; a leaf dies in the third step | 1.14, 1.13, 1.45, 1.17, 1.23, 1.21 | exact |
| six busy loops on another leaf's VM, which left its tunnel and switch a third of the time that they had used | 1.38, 1.22, 1.64, 1.52, 1.60, 1.58 | exact |

So one slow leaf no longer sets the pace. Once a leaf of the other plane has died, two racks have only the slow one in common, and it does. Leaves' VMs were 60% busy, and hosts' 80%.
In the whole scenario every byte crosses a spine, and here only an eighth did, so its switches get two cores each.

## The step in which the leaf dies

The rehearsal in simulation showed a cost that has nothing to do with machines. For one group of 64 hosts, each in a rack of its own:

| the leaf dies after | 1 s | 5 s | 9 s | 14 s, of 18 |
|---|---|---|---|---|
| the group's first host proposes the change of plan | 1.38 | 1.50 | 1.40 | 1.53 |
| a host of the slow one's row does (kept) | 1.28 | 1.47 | 1.37 | 1.45 |
| that, and it goes back 2 slices of 64 | 1.28 | 1.43 | 1.34 | 1.41 |
| that, and it goes back 4 | 1.28 | 1.40 | 1.32 | 1.34 |

Too few slices was a wrong guess. A host with half its rate is fully busy even as a guest, so it never makes up for the 2.5 s until the verdict, nor for about 3 s after it in which it receives little.
Going back is not kept, because it has not been measured on plans of 8 slices, where it would redo much more.

## The whole scenario, on 321 VMs

One run, with two cores for each switch and one for every 16 hosts: 1.194, 1.238, 1.592, 1.233, 1.246 and 1.233, where three quarters must keep 1.3 and all 1.6. Blame was exact, and no byte was wrong.
The median VM was 78% busy, and the hypervisor withheld at most 0.3 cores from one. The run cost 65 core-hours, over half of them for starting the VMs. The third step has no margin, so another run may well miss.

## Power cuts

The audit ran on 7 VMs with two planes, since size adds nothing to that question. Two leaves' machines and two with hosts lost their power in turn, under load. Every promise was kept in 9,653 calls and 81 files,
and none failed for a leaf's cut.

## The wait for a stalled host

On fast links most of that step's cost has another cause. A verdict on a host's own cable waits 1 ms, in case its kernel has stalled. With one plane that costs nothing, but with several the collective keeps its plan meanwhile.
Acknowledgements that arrive by another port show that the host runs, so the verdict need not wait then. On 16 simulated hosts with two ports of 100 Gb/s:

| MiB, and when the leaf dies | 16, 0.5 ms | 16, 1 ms | 32, 1 ms | 32, 2 ms | 64, 1 ms | 64, 2 ms | 64, 4 ms |
|---|---|---|---|---|---|---|---|
| the worst step, with the wait | 1.65 | 1.63 | 1.91 | 1.46 | 1.52 | 1.28 | 1.45 |
| that, and the new plan goes back a slice | 1.65 | 1.61 | 1.91 | 1.46 | 1.50 | 1.30 | 1.43 |
| without the wait, while another port is answered | 1.34 | 1.40 | 1.26 | 1.23 | 1.15 | 1.18 | 1.19 |

The price is that a stall of only one port's queue, of under 1 ms, can get that port failed until its probation. Where `stall_allowance` is longer, as on processes, nothing changes.

`sim-planes-faults` keeps its limits, with a worst step of 1.11, as do the 16 worlds with planes.

**The test** is `DeadLeaf.*`, whose step took 1.52 with the wait. Short steps are still open: `tests/open_bugs/dying_leaf_slows_its_step.py`.

## Short steps

In that script's step of 16 MiB, the verdict takes 0.18 ms of an ideal 1.28. Each of these was built and run, and none was kept:

| the leaf dies after | 0.25 ms | 0.5 ms | 0.75 ms | 1 ms | 1.2 ms | the next step |
|---|---|---|---|---|---|---|
| as it is | 1.30 | 1.34 | 1.48 | 1.40 | 1.23 | 1.12 |
| twice the slices | 1.49 | 1.49 | 1.56 | 1.42 | 1.24 | 1.12 |
| four times the slices | 1.39 | 1.66 | 1.60 | 1.43 | 1.32 | 1.24 |
| the new plan goes back a slice | 1.30 | 1.33 | 1.50 | 1.40 | 1.23 | 1.13 |
| the plan changes even if that seems a tenth slower | 1.30 | 1.34 | 1.48 | 1.42 | 1.23 | 1.12 |
| a port's verdict waits 3 round trips, not 7, while another port is answered | 1.28 | 1.34 | 1.45 | 1.38 | 1.22 | 1.13 |
| that, with twice the slices | 1.47 | 1.42 | 1.30 | 1.44 | 1.23 | 1.12 |
| that wait, going back a slice, and a change at almost any price | 1.29 | 1.31 | 1.43 | 1.36 | 1.22 | 1.12 |

None keeps 1.3, and the best gain 0.05 for a quicker blame of sound ports. The bug stays open.
