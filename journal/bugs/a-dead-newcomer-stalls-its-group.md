# A newcomer that had died was waited for as if it were late

> **Bugs of 0.4.0.**

**Found** by the authors of [`ElasticJob`](../lost-hosts-in-pytorch.md), which stalled for the unreachable timeout. Other groups waited for their whole timeout.

**The cause.** Only the library knew of a ticket, so no daemon missed its holder.

**The mend.** Until it is used, a ticket is the only rank of a group of its own. The search for [ranks that never joined](a-subset-waits-for-a-rank-that-a-restart-forgot.md) then finds it gone, also across restarts, with no new message in either protocol.
That alone would lose the old ranks of the newcomer's host with it. So they vote at once without their newcomers, and none is found gone before they have joined.

**The cost.** Up to 64 unused tickets count among a client's groups. Further ones, and one whose holder never reached a daemon, are [found by a lock](unheard-ticket-costs-a-timeout.md).

**The tests.** `test_a_newcomer_that_has_gone_is_not_waited_for` in `tests/system/test_absent_ranks.py`, and `newcomer_that_dies` in `tests/python/test_torch_survivors.py`. All their cases hang without the mend.
