# One tenant's waiting votes made another tenant's step fail

> **Bugs of 0.4.0.**

**Found by** an outside test that checks clients' histories, with `repro_a_tenants_votes_time_out_anothers_step.py`. Beside 4,000 waiting votes, a majority got "no majority". It breaks P112 and P77.

**Cause.** All groups waited in one queue to ask their questions, and it stopped whenever the first one's user had no room.

**Mend.** Each user has a queue.

**Cost.** None.

**Test.** `Votes.AUsersWaitingVotesHoldUpNoOthers`, which fails with one queue. With the mend the reproducer's step takes 0.13 s.
