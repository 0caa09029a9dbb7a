# A search for a sender named a rank whose send had been received long before

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_find_sender_names_a_finished_send.py`. It took 65,536 more tags, and a receive from that rank then failed the group.

**Cause.** `EarlyOpens` kept each query for good. Only the record of successes hid it, and that forgets old tags.

**Mend.** A success erases the operation's early opens and queries, also one that a client restores after a restart.

**Cost.** None.

**Test.** `ALongJob.KeepsNoWordOfASenderThatHasBeenServed`.
