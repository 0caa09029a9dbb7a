# `admit` and `shrink` waited for an unreachable host without naming it

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_vote_names_no_unreachable_host.py`. A step named it within 5 s.

**Cause:** Only operations posted that notice.

**Mend:** `SilenceWatch` finds a member that does not answer, and the daemon posts the notice.

**Cost:** One small packet from each host in every fourth round of a long vote.

**Test:** `test_a_vote_names_the_host_that_it_waits_for` in `tests/system/test_absent_ranks.py`.
