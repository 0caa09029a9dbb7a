# Cabling hosts to a new, larger plane renumbered the live one

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_staged_plane_renumbers_the_live_one.py`.

**The cause.** The same as when [a drain passed to a new plane](planes-drain-jumps-to-a-new-plane.md), in `Numberer::claim_earlier_planes`. No release had this bug.

**The mend.** Switches that no host could reach only break ties.

**The cost.** Nothing.

**The test.** `test_a_larger_plane_that_gets_its_hosts_later_takes_no_number_or_drain`, in `tests/system/test_cabling_of_planes.py`.
