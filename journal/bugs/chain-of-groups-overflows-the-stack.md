# A long chain of shrunk groups overflowed the daemon's stack

> **Bugs of 0.4.0.**

**Found** by a reading of the code. A rank's departure fails the successor that it had not joined, and so on down the chain, by recursion.

**Mend.** `membership::Service::follow_up` walks the chain in a loop. It costs nothing.

**Test.** `Votes.ADeparturePassesDownAChainThatNoStackCouldHold`, which dies of a segmentation fault without the mend.
