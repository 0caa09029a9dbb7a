# A short restart cost a host its place while it waited for its newcomer

> **Bugs of 0.4.0.**

**Found by** the soak: seed 9270105106 of `--elastic`, as that drew before it struck at forming groups. It breaks P114.

**Cause.** In a vote a host waits for its own newcomers for three quarters of the timeout, and the others wait for it for the whole. Its restart began the first wait again, and not the second.

**Mend.** The ranks' records keep that wait too.

**Cost.** None.

**Test.** `Votes.ARestartCostsNoHostItsPlaceWhileItWaitsForItsNewcomer`. It fails without the mend.
