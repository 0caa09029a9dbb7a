# A death ended an `ElasticJob` whose attempts polled an older receive in a subgroup

> **Bugs of 0.4.0.**

**Found by** an outside test of [an earlier mend](wait-for-an-earlier-attempts-message.md), which caused it, with `polled_receive_ends_the_job.py`. It breaks P260 and P363.

**How it showed.** A rank kept an `irecv` open in a pair, and asked `is_completed()` in each attempt. A rank outside the pair died, and the next attempt raised `AbortedError`.

**Cause.** Any poll or wait counted as a call of the attempt, so the loss aborted the pair, and that receive with it.

**Mend.** A wait counts only while it lasts, and a poll does not. Either counts once it has shown a failure.

**Cost.** An attempt that does nothing but poll for such a message is again not released by a loss. The backend cannot tell that from a poll beside other work, and a stall is better than the end of the job. It is **open**.

**Tests.** `death_beside_a_receive_that_was_posted_ahead` in `tests/python/test_torch_survivors.py`, which fails without the mend. `poll_for_a_message_of_the_last_attempt` is expected to fail.
