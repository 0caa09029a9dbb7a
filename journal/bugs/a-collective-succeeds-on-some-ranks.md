# Where ranks made different calls, a broadcast, gather, scatter or uneven all-to-all succeeded on some

> **Bugs of 0.4.0.**

It was a known limit. PyTorch's backend hid most of it with a small collective of its own.

**Cause.** A host finished once its own streams had. A broadcast had a barrier only as a group's first call. That of a gather or scatter did not wait for the root to compare sizes, and an uneven all-to-all had none.

**Mend.** The library always asks for `Finish::kOnceAllAgree`. Those calls then run a barrier beside their data, whose tokens pass only between hosts that make the same call.
Where only the two ends of a stream know its size, a host sends its token once the first bytes of all its senders have come. Two hosts that each took the other for a broadcast's root now get `WEFT_MISMATCH`, and no timeout.

**Tests.** The last two of `tests/system/test_api_joint_outcomes.py`. `test_a_late_rank_that_names_another_root` demanded the root's success, which was this bug, and now demands its error.

**Cost.** A token in each of log2(hosts) rounds, and a broadcast's root waits for the last rank. A scenario's bare traffic has no such barrier. PyTorch's backend no longer makes a collective of its own.
Four hosts shared four busy cores, in alternate runs. A blocking broadcast of 1 KiB took 716, 559 and 420 µs before, and 1,237, 968 and 1,244 after. An uneven all-to-all of 4 KiB took 1,016, 840 and 609, and then 1,590, 1,567 and 1,406.

## Two builds in one job

A test of upgrades found that a library from before this mend asks for no barrier. In a job with both libraries a broadcast failed with `WEFT_MISMATCH`, but its root could succeed. Hosts of 0.4.0 differ in the same way.

**Mend.** The description of the roll call, which all hosts compare before a group's first collective, names the builds of the library and of the daemon. A daemon also marks the roll call of a library that asks for no barrier.

**Test.** `tests/system/test_api_builds.py` plays the earlier library, so it needs no old build. It replaces the script `two_builds_in_one_job.py`, which demanded success.

**Cost.** A job with this library can form no group that has an earlier library or daemon, even one that already had the barrier: nothing tells those apart. Groups that have begun outlast the upgrade of their daemons, and a job whose library has the barrier but no name still forms new ones.

**Not chosen.** A daemon that always ran the barrier would disagree with earlier daemons, while hosts take turns under a running job.

## The new library on earlier daemons

A reading of the code found that those took its request for a barrier through the root for none at all. If all of a job's daemons were earlier, the roll call agreed, and rooted calls ran bare.

**Mend.** The library speaks version 7, which they refuse with a reason. The daemon serves 6 too, so running jobs outlast its upgrade. **Cost:** a daemon must be upgraded no later than its library. **Test:** the last of `test_api_builds.py`.
