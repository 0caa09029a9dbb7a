# A rank that was left out got `WEFT_TIMED_OUT` for ever, and so never rejoined

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_left_out_rank_is_never_told.py`. Its host's other rank had died during a restart of the daemon.

**Cause:** A host that could not vote dropped decisions, and asked for none.

**Mend:** Any host with an open call asks the others in turn, with a ballot that changes no vote, and takes a decision in. A rank now stays in the parent until its step ends, so the search for absent ranks finds the dead one, and the death costs no timeout.

**Cost:** Nothing measurable.

**Test:** `test_a_rank_hears_that_it_is_left_out_though_its_host_cannot_vote` in `tests/system/test_absent_ranks.py`. Also `test_a_successor_misses_a_rank_that_went_while_its_daemon_was_down`.
