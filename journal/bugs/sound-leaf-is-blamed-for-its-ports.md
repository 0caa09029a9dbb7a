# A scenario's result blamed a sound leaf, or plane, for the faults of its ports

> **Bugs of 0.4.0.** A scenario's result blamed a sound leaf for the faults of its ports.

**Found by** simulated workloads. Of 156 drawn worlds in which two to four ports flap or fail, each whose blame was not exact had a leaf named in place of all its ports.

**The cause.** A dead leaf shows only as its hosts' verdicts on their ports. `blamed` named the leaf, and so its sound uplinks, if each port had ever failed: even in turn, and even if it passed small packets.

**The mend.** The ports must be failed at once, and one with a wrong MTU is no sign against the leaf. The same pass now finds stalled leaves. It costs nothing.

**The tests** are `BlameOfPorts.*`, of which the last two failed before.

**Still open:** `tests/open_bugs/flapping_ports_blame_their_leaf.py`. Ports that flap or die at the same time give the very verdicts that a dead leaf gives. Only probes through that leaf from other racks could tell, and they were not built.
