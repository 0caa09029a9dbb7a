# T10: the promises about time, with many hosts on one machine (open)

> **Bugs of 9d21989: health and steering.** Open: at 4 Mb/s one packet outlasts the 5 ms.

**How it shows.** The review of `9d21989` took it from `docs/promises.md`. With 2,048 hosts on 32 cores, data leaves a failed link half a second after the verdict, and a machine's first run takes over 1.3. Kernel switches have taken 1.9, and 96 VMs 3.4.

**The 5 ms cannot be kept there.** That many processes leave each link 4 Mb/s. A full packet then takes 4,192 x 8 / 4,000,000 = 8.4 ms on each link. A verdict cannot overtake the packet that a link is sending,
and must cross four links to reach a host on another leaf. So it can wait over 30 ms whatever the protocol. That explains a miss, but not all of the half second, which was not traced.

**The 1.3** was missed in runs in which the machine, or its network, was short of capacity: see [the crowd](../the-crowd-over-plain-switches.md) and [across machines](../across-machines.md). No mend was tried, and those runs were not made again.

**Test.** `tests/open_bugs/crowd_reacts_late.py`, which is expected to fail.
