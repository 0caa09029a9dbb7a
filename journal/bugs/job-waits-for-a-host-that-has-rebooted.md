# A host that was soon back, without its rank and its files, stalled a job for its whole timeout

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_job_waits_for_a_host_that_has_rebooted.py`. Had it stayed down, the job would have gone on.

**Cause:** Only the host's own table told a dead rank from a late one.

**Mend:** The host answers a search with "unknown". If the rank has taken part before, that counts towards the unreachable timeout. It cannot count at once: a rank that was paused meanwhile looks the same. So a group with no unreachable timeout still waits for its timeout, as for a host that stays down.

**Cost:** Nothing measurable.

**Test:** `test_a_host_that_has_forgotten_its_rank_counts_as_unreachable` in `tests/system/test_absent_ranks.py`.
