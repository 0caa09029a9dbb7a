# Ports that had healed stayed out of use

> **Bugs of 0.4.0.**

**Found by** the soak, in seeds 2764, 1109 and 6201000318 of `--combined`.

**The causes.** Their probations got too few probes.

- In the first two, a host that reads slowly had lost all eight ports. It reminded others of each by the seven other planes, faster than it could send, and probes wait behind notices.
- In the third, fast probes of the leaf's four uplinks took most of the budget, and the port got a fifth of the turns.

**The mend.** A port whose probes return carries news as a sound one does, so one reminder suffices. While a port that is not known to work has a reminder unconfirmed, the planes take turns there, after two reminders each.
With several planes, a failed port's routine probes go before its uplinks' fast ones.

**What failed.** To send no other reminder meanwhile kept some ports from a peer for good, and failed `OneWayOutAndOneWayBack`.

**The cost.** A peer that restarts may need a second for each plane to hear of a host that has no sound port. A host with a failed port tests that leaf's uplinks more slowly.

**The tests** are `HealedPort.*`. Seed 1109 passes, and runs in the tier `soak`: its ports come back, but only about when the checker's patience ends.
