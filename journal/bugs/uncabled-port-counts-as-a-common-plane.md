# All-reduces timed out between hosts that a missing cable or dead uplinks had parted

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives: `repro_uncabled_port_counts_as_a_common_plane.py` and `repro_lost_uplink_parts_hosts_unnoticed.py`.

**The cause.** Plans looked only at verdicts on hosts' cables. A port without a cable has none, and neither has one whose leaf is cut off.

**The mend.** `GroupPorts` starts from the cabling, and asks whether two hosts have a path: lit ports in one plane, and a live spine that their leaves share. Rates also leave out ports that are uncabled, drained or cut off. A running call reviews its plan on news of any dead link.

**The cost.** On such fabrics `auto` shares its work differently, which changes the last bits of a sum.

**The tests** are `PartedHosts.*`, which try every state of the ports of six hosts on three planes, and `ALeafWithoutUplinks.IsKnownToTheOtherRacks`.
