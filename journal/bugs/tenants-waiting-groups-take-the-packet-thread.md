# A tenant's 8,192 waiting groups took the whole packet thread

> **Bugs of 0.4.0.**

**Found** by `tests/system/test_full_limits.py`, which fills each documented limit beside a job with a short timeout. The tenant's groups had not all formed after 80 s, and calls complained that their daemon had been stopped.

**Cause.** Whenever one group was due, the daemon looked at every waiting call of every group. A call that waits for room in its tenant's share is due every 5 ms, and that time was charged to nobody.

**Mend.** `GroupTimers` looks only at the groups that are due, at about 256 calls of each share in a pass, and rests 5 us for each call of a tenant.

The same test then found that each group's roll call counted among the tenant's 8,192 requests, so that only half of the calls were accepted. It counts no more.

**Cost.** With 8,192 such groups, their tenant's calls find free room up to 80 ms later. All calls of one group are still looked at together.

**Tests.** `test_groups_that_each_wait_for_a_late_rank`, and `GroupTimers.ATenantsCrowdIsLookedAtLessOftenAndDelaysNobodyElse`.

**The other limits held:** 256 clients, 4,096 groups, 34,768 waiting sends with a tag each, a tenant's 8,192 requests, and 1,024 files. The NCCL plugin's 8,192 connections are not filled there.
