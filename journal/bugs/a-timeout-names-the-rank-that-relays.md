# A timeout called a rank late that only waited for a late one

> **Bugs of 0.4.0.**

An outside test of the clients' record found it. The wait for ranks within a host ran out a ninth sooner than that of the operation on which it depended.

**Mend.** It now leaves that operation time to fail first. The error so comes a ninth later. **Test.** `test_a_timeout_names_the_late_rank_and_not_one_that_relays_for_it`.
