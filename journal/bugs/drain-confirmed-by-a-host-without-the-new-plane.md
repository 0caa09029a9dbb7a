# A plane's drain was confirmed by a daemon that could use no other plane

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_drain_confirmed_by_a_host_without_the_new_plane.py`.

**The cause.** The check went by the plan alone, though the daemon reported `planes = 1`.

**The mend.** Ports beyond those that a host reports count as obstacles, for drains, cablings, the status and traces.

**The cost.** None.

**The test.** `LastPathsTest.AHostHasNoPortInAPlaneThatItsOwnFileLacks`.
