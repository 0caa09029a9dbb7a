# A busy host called a sound link too slow

> **Bugs of 0.4.0.**

**Found by** the soak: `weft soak --combined --replay 2443`, once other mends had redrawn it.

**The cause.** The host's other ports kept its processor busy. So each train of probes for one cable left over about 30 times its length, and arrived so. The control's trains had met quiet moments.

**The mend.** With several planes, a train that takes over six times its length to leave counts as a control too. With one plane no other port takes the processor in mid-train, and no seed has shown it.

**The cost.** Such a host may find a link that really crawls only at a later measurement.

**The test** is `BusyHost.CallsNoSoundLinkTooSlow`, whose seed fails without the mend.
