# A lossy port hid a dead uplink from the only host of its leaf

> **Bugs of 0.4.0.**

**Found by** the soak, in seed 6202001508 of `--planes`.

**The cause.** Each probe lost on the way to the leaf and back cancels four lost beyond it. A port that lost half of them cancelled all evidence.

**The mend.** A lossy port spares every loop alike. A loop that returns nothing, while the one to the leaf returns 24 times, is now at fault whatever that one loses.

**The cost.** Some more probes until that is decided.

**The test** is `LossyPort.DoesNotHideADeadUplinkFromTheOnlyHostOfItsLeaf`.

**Still open.** This does not mend seed 1361 of `--combined`, in which the port flaps and the uplink drops only large packets. Data avoids that port, and so the uplink.
