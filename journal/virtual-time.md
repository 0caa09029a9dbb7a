# Links in virtual time

> **The two drivers.** Shaping links exactly with processes that wake late, and seldom.

**The problem.** A packet takes 135 us on a 250 Mb/s link, and a process wakes 40 us late as a rule and milliseconds late
now and then. A shaper that sends one packet per timer would lose link time at every late wake-up. Worse, a node that wakes
late sends a burst, the next switch sees a queue that the hardware would never have had, stamps it, and the hosts slow down
for congestion that is not there. The overload meter would count it too.

**What we do.** Each link has a clock of its own, which trails the real one and never leads it.

- A packet starts at the later of when the link fell free and when the packet began to wait, both of which may be in the past.
  It is handed to the kernel only once its last bit has crossed, so no link beats its rate and no packet arrives early.
- A trailer on each datagram says how long ago each of its packets crossed. Between machines, the sender's clock is
  translated by the quickest datagram of the last two seconds.
- A switch that wakes reads all its ports, sorts the packets by those times, and replays them. The `Switch` itself is the one
  that the simulator drives, and knows nothing of this.
- An idle host that answers a packet starts from when that packet crossed, but never from before a client last spoke to it.
  So a step cannot use link time from before its release. The judge's check that no step beats the ideal guards this.
- A link catches up by at most a quarter of `stall_allowance`. A longer pause loses link time, as a real outage would.

**What is measured on which clock.** Step times, verdicts and the last packet on a failed link are on the real clock: the last
packet is timed when the host chose its path, not when it virtually started. Queueing stamps, `overload_ms` and
`peak_load_2ms` are in link time. They describe the fabric that the processes stand in for, not the bursts in the sockets.

**Considered, not built.**

- *A fixed delay per link, long enough to hide every tick,* as in a parallel simulator. Packets would always be replayed in
  order, but a 4 KiB all-reduce on an idle fabric would pay a whole tick at every hop. Instead a packet that comes from before
  those already queued joins the back of its queue, which costs a standing queue of about one tick.
- *Filling past idle gaps with late packets.* It would save that queue, which the windows do not notice. It was [built later](a-leaf-that-keeps-up.md), for hosts that freeze.

**One socket per cable,** not per node. A leaf of the 64-host fabric receives 4 Gb/s, so Linux's default buffer would hold less
than a millisecond, and the drops would look like a lossy link. Per cable it holds over ten. A connected socket also makes the
kernel turn away everyone but the neighbour. The price is 10,338 ports for the whole target on one machine, and a system call
per port and tick, which is small beside the datagram's own cost.

**Mistakes.**

- Ages are sent in 16 bits. Rounding put packets of one cable out of order when they had crossed at nearly the same time, and
  the switch's sort then reordered them. On a lossless unshaped path, 13,206 of 1,061,782 packets were sent again. Each
  cable's times are now kept monotonic (a19af22), and the count is 0.
- At first an idle host started its answer from the present. The answer had then not finished crossing when the process went
  back to sleep, so every acknowledgement waited a whole tick (mended in cb4b5b5).
