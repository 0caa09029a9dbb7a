# `weft trace` showed a path in use to a port that the destination lacked

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_trace_shows_a_path_without_a_cable.py`.

**The cause.** The sender reports its paths to a rack, and the destination was appended to each.

**The mend.** Paths without a last cable are left out, the others take that cable's state, and the weight is shared anew. A queueing time that was measured below zero is shown as 0.

**The cost.** None.

**The test.** `test_trace_and_drain_go_by_a_hosts_own_cables`, in `tests/system/test_cabling_of_planes.py`.
