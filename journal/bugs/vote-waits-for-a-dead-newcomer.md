# A vote waited its whole timeout for a newcomer that had died

> **Bugs of 0.4.0.**

**Found by** the soak, once it no longer excused a killed newcomer: seeds 215 and 271 of `--elastic`. In both an old rank died just as the newcomer was admitted.

**Cause.** Only a waiting operation searched for a rank that had never joined. If the group failed first, the newcomer's host knew nothing of it, and was silent in the vote.

**Mend.** A proposer searches for the ranks of a silent host that it has not met, and each host in a vote for those of its own that are missing.

**Cost.** Five small packets a second for each such rank, while a vote lasts.

**Test.** `test_a_vote_misses_a_newcomer_that_no_call_has_waited_for`. Its three cases fail without the mend.
