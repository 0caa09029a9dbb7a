# A call that raised before it began left the group one call out of step, and later sums were wrong

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P1 and P108.

**How it showed.** `irecv(x)` from any rank was followed by `all_reduce(x)`, and the sender was late. The all-reduce raised `TimedOutError`. The rank's next all-reduce was then added to its peer's earlier one, with success on both.

**Cause.** A receive from any rank times out alone. The call that waited behind it raised without starting, and without failing the group. Ctrl-C in that wait, and a send, did the same. A factor or sparse entries that the failed receive should have written were read as they were.

**Mend.** Every wait before a call goes through `Group::wait_before_call`, which aborts the group if the wait throws. A task that fails during such a wait always throws.

**Cost.** None on calls that do not wait.

**Reproducer and test.** The case `calls_that_never_begin_fail_the_group` of `tests/python/test_torch_receives.py`. It fails without the mend.
