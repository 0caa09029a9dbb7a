# A daemon of 0.4.0 was admitted with a wrong salt

> **Bugs of 0.4.0.**

A reading of the code found it.

**The cause.** Its messages name no fabric, and such were let through for the sake of rolling upgrades.

**The mend.** Its reports do name one, so the controller hears it only after a report. Hosts cannot ask for one, so they trade no config with it. Only another node of 0.4.0 can still give it paths, and `weft status` then names it.

**The cost.** One more poll when it starts. While the controller is down, a host gets a config only from peers of its own release, or from its disk.

**The test.** `ANamelessDaemonOfAnotherGetsNoPathsAndIsNamed`, which failed before.
