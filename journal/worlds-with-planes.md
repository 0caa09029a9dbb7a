# Drawn worlds with planes

> **The two drivers.** Why 3.4% of drawn worlds with planes missed a limit: bursts on a port, bit errors on slow ones, and equal shares for unequal hosts.

**The problem.** 97% of fresh worlds of `worlds.py --planes` must keep every limit, and 99% is the aim. At `3fae6979`, 30 of about 875 worlds from 5,500,000 missed one, so 96.6% kept them all.
Most had data on a failed link for over 20 ms, and the others a step of 1.35 to 1.46. We ran about 180 of those worlds again, picked by their kind of fault, and found three causes.

All figures are in simulated time. Each change is measured by itself, and none acts on a fabric with one plane.

## A port that loses in bursts

Six of the 13 worlds tried with such a port and 50 us of jitter missed, and five of them never blamed it. A host's cable has one loop, which gets all of its probes. With a long round trip, so many return
while a verdict waits that they undo the evidence of the burst, and the verdict is withdrawn each time. Now a confirmation that begins soon after a withdrawn one does not need its evidence to last. One burst is still forgiven.

| 80 small worlds with that fault alone | miss a limit | onset to clear, median | worst |
|---|---|---|---|
| before | 19 | 5.2 ms | the end of the run |
| after | 1, by an overload of 2.2 ms | 2.9 ms | 7.8 ms |

## Bit errors on slow ports

A loss of 2% that spares small packets takes many hundreds of full-size probes to prove, and a sixth of a 25 Gb/s port carries 120 in a millisecond. Fast probes may now take a third of a port.

| 100 small worlds with that fault alone, at 25 or 50 Gb/s | miss a limit | onset to clear, median | worst | step, mean | worst |
|---|---|---|---|---|---|
| a sixth | 7 | 9.8 ms | the end of the run | 1.047 | 1.138 |
| a third | 0 | 6.6 ms | 18.3 ms | 1.063 | 1.150 |

The first version went by the number of planes, and so would have taken a third of a host's last working port too. The share now depends on another port being sound.

## A host with fewer ports than its neighbours

Senders in one queue settle at equal rates. So where uplinks are scarce, a host with one port of two got the same share of that plane as neighbours that also had the other, and a ring went at its pace.
A linear program over all paths showed that the ideal could be reached in six of the seven slowest worlds. Now a window counts its rate as a part of all the host's ports, which raises its target delay.

| worst step of world | 5500006 | 5500170 | 5500239 | 5500840 | 5500823 |
|---|---|---|---|---|---|
| before | 1.371 | 1.456 | 1.245 | 1.383 | 1.250 |
| **the rate times the part of the planes that is left** | 1.285 | 1.396 | 1.164 | 1.275 | 1.284 |
| times its square. Dropped: 5500170 overloads a link for 2.7 ms | 1.258 | 1.326 | 1.127 | 1.178 | 1.311 |
| the part, and a larger share at the pacer. Dropped: it moved two worlds of ten | 1.292 | 1.394 | 1.167 | 1.241 | 1.236 |

Those three trials also counted a slow port as part of a plane, which the kept code does not.

**What it costs.** Where all senders have lost the same plane, their queues are longer and their shares less even, and a step takes up to 0.034 more. Of 30 worlds with a dead leaf or plane and scarce uplinks,
five lost over 0.01 and seven gained over 0.01, up to 0.106. The longest overload among them rose from 1.3 to 1.4 ms.

## Unseen worlds

With all three mends, 987 of 1,000 worlds from 5,700,000 kept every limit. Nothing was tuned on them.

## Still open

- A host with one port of two still gets less than twice its neighbours' share: 5500170 takes 1.40, and 5500267 1.34.
- In 5500131, bit errors at 25 Gb/s among several other faults stay in use for 27 ms. We did not trace why.
- In 5500497 no routing comes within 1.46 of the ideal, and 5500549 takes 1.32 by halving-doubling.
