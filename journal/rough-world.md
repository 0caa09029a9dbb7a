# A rough world for the simulator

> **The two drivers.** Unequal cables, jitter, drifting clocks, background traffic, and faults that small packets hardly feel.

**The problem.** Every cable had one length, every host was punctual and shared one clock, and every fault harmed all
packets alike. A protocol that senses congestion by delay and finds faults by probing was thus spared what it is most
sensitive to. The design of `fcc8199` kept its promises in that world. In the rough one it never blames a link that loses
2% of full packets, has a wrong MTU, or loses 2% in bursts (`sim-rough-buckets`, `sim-gray`).

**Background traffic is real packets in the switch's own queue.** Lowering the link's rate would be cheaper, but is just
`degrade` again: no bursts, and no buffer taken. A queue modelled beside the switch would copy its classes and its
dropping, and could drift from them. So the driver queues a payload-free packet of full size at each Poisson time, and
the link discards it. It costs one event for each packet, and simulated time cannot leap while the fault lasts.

**Bursts keep no state.** Time is cut into slots of one burst's length, and each slot's starts are drawn from its number.
So two protocols meet the same bursts on one seed, and adding a fault to a running fabric does not disturb another's.
Bursts may overlap, so they start at a rate of -ln(1 - share) per length, which covers exactly `share` of the time.

**Jitter is applied by the receiver.** Adding it to the arrival time at the sender would need no queue, but "not before
the one ahead" would then hold every packet behind one that a `reorder` fault had delayed, and undo that fault. At line
rate the rule matters more than the draw: with up to 4 us and a packet every 100 ns, the mean wait is 3.3 us, not 2.

**Clocks are converted at one boundary,** the calls into and out of `Host`. A deadline is rounded up to a true time at
which the host's clock has reached it; rounded down, the host would wake to find nothing due.

**The last packet into a fault may precede it.** A link that goes down can catch packets that left before it did, and
be avoided before any more are sent. The meter used to ignore those, and so could report data hit but no last packet.

**Speed.** A permutation on 1,024 hosts takes about 10 CPU-seconds with or without the clocks, on a machine too busy to
show differences under 15%.

**A wrong guess.** `wider/sim-faint-loss` first had jitter and long cables too. The old design then took 1.67 at the
median against 1.32 without them, which measured the latency of 8 MiB steps more than the loss.
