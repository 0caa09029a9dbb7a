# A broadcast timed out for want of a path that its data did not need

> **Bugs of 0.4.0.**

An outside test that checked a record of calls found it. Two hosts had lost their ports in different planes, and the root still reached both. The broadcast worked in 0.4.0.

**Cause.** [Its new barrier](a-collective-succeeds-on-some-ranks.md) passed tokens between hosts that the call's tree does not join. A gather and a scatter had always had such a barrier.

**Mend.** The tokens go up the call's own tree to the root, and down again. Every host still has a stream with a neighbour, and the tree joins all, so any two calls that differ meet.

**Test.** `test_a_rooted_call_needs_no_path_that_its_data_does_not` in `tests/system/test_planes.py`.

**Cost.** Twice the tree's depth in hops, where there were log2(hosts). The root of a gather or a scatter has two more streams with each host. The library asks for this by a new `Finish`, so a running job keeps its plans while its daemons are upgraded. An earlier daemon takes that for no barrier at all, so upgrade a daemon no later than its library.
