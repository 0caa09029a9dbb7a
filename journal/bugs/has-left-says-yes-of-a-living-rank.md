# `weft_group_has_left` said yes of a living rank

> **Bugs of 0.4.0.**

**Found by** an outside test of survivors. Twice, 7 s apart, a daemon restarted without its files while its rank was paused for 2 s. With a timeout of 5 s, the second question got a yes, even after a barrier with that rank. A barrier in the second absence failed the group at once.

**Cause.** The time between two answers of "unknown" counts as the rank's absence, and only an answer of "known" ends it. Nobody asked while the rank was back.

**Mend.** A daemon that has had the answer "unknown" asks twice a second by itself until the rank is back. These questions fail no group.
To forget the wait after a gap in the questions, as operations do, would never give a yes to a caller who asks every few seconds.

**Cost.** Two small packets a second for each such rank, while its group has ranks on the asking host. A return goes unseen if it falls between two questions, or while the asking daemon restarts.

**Test.** Both cases of `test_a_rank_that_was_back_between_two_absences_is_not_given_up` fail without the mend.
