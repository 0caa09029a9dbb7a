# A host blamed itself for a timeout, since its echo took a dead port

> **Bugs of 0.4.0.**

**Found by** the soak, in seed 283 of `--planes`.

**The cause.** A stalled host asks itself through its leaf, to see whether it is cut off. That query took one of the planes in use, of which one was dead and had no verdict yet.

**The mend.** It takes all of them. That costs a small packet for each plane in each round of a stall.

**The test** is `DeadPort.ThatHasNoVerdictYetDoesNotSwallowTheHostsEcho`.
