# A subset waited out its timeout for a rank that died around a restart of its daemon

> **Bugs of 0.4.0.**

**Found** by a reading of the code. The rank had not joined the subset yet.

**The cause.** A daemon finds such a rank by its incarnation, and knew only those that had joined some group under itself. So a death just before a restart was forgotten too.

**The mend.** `IncarnationTable` keeps a row for each in the table that outlives the daemon. One that is in no group, once [its own client's ranks](unheard-ticket-costs-a-timeout.md) have come back or gone, has gone.

**The cost.** A new kind of row, of 64 bytes, for each incarnation that is in a group and the last 65,536 that are not. Older daemons do not read it.

**The tests.** `test_a_subset_misses_a_rank_that_went_around_a_restart` in `tests/system/test_absent_ranks.py`, of which four cases hang without the mend. `test_ranks_that_are_only_late_after_a_restart_are_waited_for` is its control.
