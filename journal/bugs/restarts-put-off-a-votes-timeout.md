# A vote without a majority never timed out while its daemon kept restarting

> **Bugs of 0.4.0.**

**Found by:** An outside test that checks clients' histories, with `repro_restarts_put_off_a_votes_timeout.py`. Other calls end one timeout after the first restart.

**Cause:** Its rounds were counted in the daemon's memory.

**Mend:** The request's slot keeps when a majority last answered, and the first restart since. The wait for silent hosts had the same flaw, with each new proposer. The saved absence now says whether its members have all been silent, so their grace goes on.

**Cost:** Nothing measurable.

**Test:** `test_restarts_put_off_no_timeout` in `tests/system/test_absent_ranks.py`. Also `Agreement.NewProposersDoNotStartTheGraceAgain`.
