# Shares that fit each host's rate, and a change of plan in mid-step

> **Collectives and clients.** Shares of an all-reduce that fit each host and rack, and a change of plan that keeps finished slices.

**The problem.** A relieved host owned nothing, which suits a cable at half rate. But a host that has lost one port of four can carry 1.5 tensors, and when a leaf dies its rack's uplinks cannot carry one tensor for each
host. And a new plan started the step again: 1.41 in `sim-slow-cables`, and with lanes no change at all.

Figures are simulated slowdowns on one seed. At first, lost ports were imitated on one plane, by cables at 75% and a quarter of the rack's uplinks down.

## A slow rack

`grid.cc` has the formula for a host's load. For four racks of eight on four spines, one rack and one more host at 75%, the least possible is 2.08 tensors:

| the slow rack's hosts | busiest link, in tensors | step |
|---|---|---|
| stay one row | 2.5 | on paper |
| join other rows, with smaller shares | about 4, on their uplinks | 1.69 |
| **form pairs, which leave the columns to others** | 2.08 | 1.38 to 1.42 at first, and then **1.11** |

The first figure for pairs was the transport's doing. It cut windows between racks as if every sender to a host crossed the spines, which left a pair two packets for each of its column's hosts.
Deeper pipelines, more scratch and fewer slices were wrong guesses (1.18 to 1.39). A schedule now says what part of its bytes leaves the rack.
A pair has streams with half of the group, so beyond 1,024 hosts the rack joins other rows, and needs uplinks that are not oversubscribed.

A host at 60% that was planned for all of its rate took `sim-slow-cables` to 1.20 in later steps. It now has up to 15% of slack, where that costs the group under 1%: 1.12 to 1.13, and **1.23** in the step of the change.

### On four planes

Pairs suit a small group: `run-planes`, simulated for seven steps, takes 1.11 to 1.14 with the leaf dead, and 1.17 at worst. But `sim-planes-faults`, with its faults moved into three steps, took 1.09, 1.27 and 1.28.
There a pair's host has 240 peers, and its mate starts with the same small window as each of them. With a leaf dead among 16 racks of 16, and 64 MiB (1.07 when healthy):

| the rack's hosts | step |
|---|---|
| in pairs | 1.19 |
| in other rows, with a slack of 0, 5%, **10%** or 20% | 1.23, 1.13, **1.12**, 1.15 |
| as guests | 1.25 |
| in other rows, with 32 or 128 slices; or 2 or 5 slices ahead | 1.28, 1.15; 1.19, 1.26 |

So on several planes a large group spreads the rack, and those three steps take 1.11, 1.17 and 1.13. A step with the leaf long dead takes 1.10, with an overload of 1.9 ms, of 2 allowed.
The slow runs are those in which queues drop a thousand packets or more; where they do was not traced.

On real processes `run-planes` missed its limits in three runs on a VM of 32 cores, of which the hypervisor withheld 19, 9 and 12: p75 1.68, 1.35 and 1.22; p99 2.12, 1.76 and 1.44.
Sums and blame were right, and the quickest steps with the leaf dead took 1.11 to 1.16. It has yet to be timed on a quiet machine.

## The change of plan

| option | cost |
|---|---|
| Start again from the last slice that every host is known to have | Knowing that needs a gate from results to later inputs, and the 3 to 6 slices in flight, of 16, are lost. On paper. |
| Append the new plan to the same streams | Each stream needs its length at every possible cut. On paper. |
| **Each epoch has its own streams and scratch** | A change is a daemon's restart under a schedule that begins as the old one did: packets in flight, and a round of opens. |

Hosts reach a relief by different ways, and must have kept the same progress. They have, because the earlier change is the greater: a host on any way from Q to P drops exactly the epochs in which Q and P differ.

- **Deliveries are kept too.** A receiver that has all of a stream may succeed without another open, and its sender would take that for another call's success.
- **A side lane's finished slice stays** until all lanes have finished. It used to record a success, which is why lanes could not change plans.
- **Who proposes.** At first a sound neighbour did, so that a rack would speak with one voice. But a cable that crawls only inwards lets the neighbour finish every reduction, after which it may not propose: 9.3 in place of 2.1.
  So the slow host speaks, unless it has lost a port and with it the news of that plane.
- **Cutting two slices past the last complete result**, and not where the proposer reduces, gained nothing (1.27 against 1.25), and was removed.
- With lanes, slices for a slow host are counted by the lane. That took later steps on eight lanes from 1.33 to 1.11. The step of the change stays at 1.56 there, since the usual plan has only eight slices a lane; more would shorten its runs of packets.

Small calls have a sponsor only under a relief, so their usual plan and its tickets are as they were. The soak draws such reliefs only with several planes. With a patch that drew them on one,
1,200 seeds of the default mode, `--small` and `--repeats` kept every promise through 10,250 changes of plan.

## The cost of bookkeeping

On 256 hosts a packet of `auto` took 3.1 us to simulate. A fifth of that was searching the provenance map and finding a write's stream, and 4% asking local work whether it could go on.
Cursors that outlive insertions, a search by address, and noting which stream blocks the work brought it to 2.7, where the ring takes 1.8 (single runs on a crowded VM).
No function now has over 4%. What is left looks like cache misses on turning to another stream every four packets.

## Small packets keep their larger blocks

With blocks of one 512-byte packet, `soak --inexact` seed 1256 called a host's cable blackholed that ran at a quarter of its rate (at `b4b64d53`). Control packets probably held back its probes; that was not traced.
Smaller blocks beside a slow host were meant for large packets, and now apply only from 4,096 bytes. That removes the load, and leaves the rule for the verdict as it was.
