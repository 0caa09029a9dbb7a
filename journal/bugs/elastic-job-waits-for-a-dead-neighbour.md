# A waiting process that died beside a rank stalled an `ElasticJob` for its whole timeout

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_elastic_job_waits_for_a_dead_neighbour.py`. The sound rank there then failed.

**Cause:** Its host could not vote, and its offer was two steps old when it was taken.

**Mend:** The host votes without it after the grace. Rank 0 also takes only offers that were renewed a moment ago, so a dead process is seldom admitted at all.

**Cost:** Nothing measurable.

**Test:** `test_hosts_go_on_without_their_newcomers_that_never_come` in `tests/system/test_absent_ranks.py`.
