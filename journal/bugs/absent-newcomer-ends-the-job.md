# Newcomers that never accepted ended a job whose old ranks were all alive

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_absent_newcomer_ends_the_job.py`. They lay on most of its hosts.

**Cause:** A host voted only with all its ranks.

**Mend:** A host whose newcomers have been in no collective can vote without them, and the successor drops just those. Its vote is still kept in every old rank, and it never votes without one of those, so no promise can be forgotten.

**Cost:** Promises and successors can name such hosts. 0.4.0 cannot read that successor, so in this one case a group with its daemons or libraries gets errors.

**Test:** `test_hosts_go_on_without_their_newcomers_that_never_come` in `tests/system/test_absent_ranks.py`. `soak --elastic` now admits such newcomers.
