# On a newcomer, `former_rank` never gave -1

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_newcomer_is_not_told_that_it_is_one.py`. Old ranks gave another answer.

**Cause:** Invitations had no former ranks.

**Mend:** They have.

**Cost:** Four bytes for each rank. Invitations of 0.4.0 and 0.4.1 are refused by the other release.

**Test:** `test_a_newcomer_knows_who_is_new` in `tests/system/test_steps_in_doubt.py`.
