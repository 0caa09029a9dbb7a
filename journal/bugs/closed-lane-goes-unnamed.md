# A link that closed a lane's port went unnamed

> **Bugs of 0.4.0.**

**Found by** a reading of the code, in an outside test of the core. It breaks P65, P294 and P307.

**How it showed.** A link dropped the second lane's UDP port. `weft status` named nothing, so `weft drain` could take the last path that worked for that lane.

**Cause.** Each lane counts [its missing scouts](stuck-queue-goes-unnamed.md) in a path table of its own, and a host reported only the first lane's.

**Mend.** It reports those of all lanes, each path once.

**Cost.** A host that has sent any packet twice stops each side lane briefly when it is polled. No format has changed.

**Reproducer and test.** `test_no_drain_leaves_only_a_link_that_closes_a_lane`, in `tests/system/test_closed_lanes.py`. It fails without the mend.
