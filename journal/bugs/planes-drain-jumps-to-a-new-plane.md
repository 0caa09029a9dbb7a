# A plane's drain passed to a larger plane that was added in two steps

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_planes_drain_jumps_to_a_new_plane.py`.

**The cause.** Switches without hosts take any free numbers, such as plane0's. [The vote on where a plane has gone](drained-plane-is-swapped-by-apply.md) counted them as its own, and they were the majority. No release had this bug.

**The mend.** If a plane has switches that a host can reach, only such switches vote. `switches_in_use` finds them.

**The cost.** A walk of the cabling for each drained plane, when the cabling changes.

**The test.** `test_a_larger_plane_that_gets_its_hosts_later_takes_no_number_or_drain`, in `tests/system/test_cabling_of_planes.py`.
