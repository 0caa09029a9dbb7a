# A timeout blamed a rank that was only waiting for a dead host

> **Bugs of 0.4.0.**

**How it showed.** The audit's *errors name the culprit* failed once, on seed 2: with host1 out of reach, every rank was told that "rank 3 on host4 did not start" a barrier. The test below is its reproducer.

**The cause.** Two ranks share a host. One waits for a message from the dead host, while the other has gone on to the next collective. That call never reaches the transport, since it lacks a local rank, and the daemon times it out by itself. If its time ran out first, the error knew nothing of what the group's other queues had found.

**The mend.** That timeout now asks the group's queues for an unreachable host, names it after "but first" as the transport's own errors do, and makes it the culprit.

**The cost.** None.

**The test.** `test_a_rank_that_is_late_because_it_waits_for_a_dead_host_does_not_hide_that_host`, in `tests/system/test_unreachable_hosts.py`. All four cases failed before.
