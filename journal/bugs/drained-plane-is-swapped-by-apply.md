# An `apply` moved a plane's drain to the other plane

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_drained_plane_is_swapped_by_apply.py`.

**The cause.** The first switch in the file decided its plane's number, and the drain stayed with the number.

**The mend.** A plane keeps the number that most of its switches had. Its drain follows most of its switches, and ends if they have gone or have joined a larger plane.

**The cost.** None.

**The test.** `LastPathsTest.ADrainFollowsAPlaneThatGetsAnotherNumber`, `ADrainGoesWithItsPlane`, and `test_a_spine_that_moves_to_another_plane_renumbers_no_other_switch`.
