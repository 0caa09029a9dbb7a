# Asking after more than 32 ranks in turn never found that the last had left

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_has_left_never_says_yes.py`. Thirty sweeps over 39 ranks found rank 5, and never rank 38.

**Cause.** A group sends 32 such questions in a quarter of a second. It dropped the rest, so the same ranks won each time.

**Mend.** Questions wait their turn, at most one for each rank, and go out with later calls.

**Cost.** None. A sweep still learns of only 32 more ranks in each quarter of a second.

**Test.** `test_asking_after_many_ranks_in_turn_finds_the_last`.
