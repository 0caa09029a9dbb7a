# `weft up` called a fabric up just before its daemons refused their disks

> **Bugs of 0.4.0.**

**Found by** the tests, once, at a load of 140.

**How it showed.** `weft up` exited with 0 on a state directory that needed `weft adopt`. No record changed.

**Cause.** A daemon joins while another thread opens its disk, so that a disk which hangs stops no job. Hosts that have stored their paths need no controller either. The launcher waited only for the joining. Its hosts also ran on after a late refusal, where `weftd` ends.

**Mend.** Hosts and controllers tell the launcher once they have accepted their state directories, and `weft up` and `weft start` wait for that. A host that doubts its `salt` counts as having done so, since it waits for the fabric. A late refusal ends a launched host too.

**Cost.** A disk that hangs holds up the start for 10 s. The launcher then names it and goes on, so a refusal that takes longer still comes after "up".

**Test.** `test_up_fails_if_a_slow_disk_is_refused`, in `tests/system/test_hung_disks.py`, fails without the mend for a host and for a controller. `test_up_goes_on_beside_a_disk_that_hangs` has the limit. `test_a_new_fabric_without_an_id_is_refused_the_disks` is strict again.

**What that mend broke.** An outside test found that during the wait any node's crash counted as a failure to start, and ended all nodes. Once all have joined, only that of a node which is still opening its disk does. `test_a_crash_while_up_waits_for_anothers_disk_ends_no_other_node` fails without that.
