# Spraying over planes

> **The two drivers.** How data, control packets and verdicts choose among a host's planes.

**The problem.** A host with P ports should lose 1/P of its rate, and no step, when a port, a leaf or a plane dies. A verdict on a silent host cable takes over 1 ms, so data cannot wait for one.

| question | chosen | not chosen, and why (reasoned, not measured) |
|---|---|---|
| Which plane takes a packet? | The port that is free, if the plane ranks best for the peer (`Planes`) and is not silent (`Ways`). | Weights, which would only repeat what the windows know. |
| How does data leave before a verdict? | Eight runs lost in a row make a plane silent for that peer. | Suspending paths: they are shared by a whole rack, and there are none within one. |
| Which plane takes a control packet? | One drawn among the best. It waits for its port in a `PortQueue`. | The first free port: an idle host would send every acknowledgement by port 0, and lose them all with it. |
| How does a dead port's verdict travel? | Another plane's gossip announces it, and it is repeated by each in turn. | One table for all planes: hosts that had lost different planes would never agree on a digest. |
| When is a host ready? | When all planes have caught up or given up, which costs one `probe_patience` if a port is dead. | When any has: data would cross links that all others know to have failed. |

## What was measured

All in simulation. Four ports of 100 Gb/s, one transfer, and a port that dies in it:

| | time | ideal | last data into the dead port |
|---|---|---|---|
| no fault, 22.7 MB | 489 us | 454 us | |
| the sender's port is silently dead from 300 us, 30 MB | 751 us | 700 us | 17 us after its death |
| the receiver's port goes dark at 300 us, 30 MB | 750 us | 700 us | 21 us after |

Of worlds 0 to 23 of `worlds.py --planes`, all kept every limit; the worst step was 1.065 at the median and 1.12 at most.

On their own seeds, the worst step of `sim-planes-ring` is 1.078 and that of `sim-planes-faults` 1.171, with a p75 of 1.109. The latter overloads a link for 2.0 ms, which is exactly its limit.

## What failed

- **The last acknowledgement** took a random plane, and so a dead one as often as any. That cost 48 us, and a transfer of 443 us took 1.19 times its ideal. It now goes by the plane of the last data.
- **Slow receivers.** Each plane's prober had a whole link's budget, and one processor reads all their returns. Sharing one budget after an overflow mended `soak --planes` seed 220, together with a larger ring, but not 1, 51 or 93. Those pass since each simulated port has a ring of its own.
- **Three checkers took a host to have one port.** Freshness named a packet by its instant of sending, which several ports may share. Healing asked a host to follow a plane that it had lost for good.
  Detection asked for a verdict on a link behind a dead leaf. With one plane each is as it was.

## What is left

A plane that heals is announced by every host to every host. That is quadratic, and has not been measured at 2,048 hosts. The soak draws no change of cabling and no drain with planes.

## A dead plane without a verdict

Seeds 1073 and 1142 of `soak --planes` timed out needlessly. The verdict on a silent port waits out `host_stall`, which is thousands of round trips there. Meanwhile the dead plane outranked
the only working one, which still bore the label of a fault that had healed.

| change, each on top of those that were kept | failures of 1,600 |
|---|---|
| none | 2 |
| a control packet takes the plane by which the peer was last heard. Dropped: that plane ranked too low to be chosen | 3 |
| a port whose probes have all gone missing ranks below a lossy one, before any verdict | 1 |
| a plane that has passed a path check takes data at once. Dropped: 1142's window was too small for its dead plane ever to count as silent | 1142 still failed |
| a plane is also silent once it has only lost for a sixteenth of the timeout | 0 |
