# A death stalled an `ElasticJob` that waited for a subgroup's message of the attempt before

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `wait_for_an_earlier_attempts_message.py`. It breaks P241 and P363.

**How it showed.** The receiver went to vote, and the sender waited for it until the timeout.

**Cause.** A loss aborts only the subgroups on which the attempt has called, and a wait did not count.

**Mend.** A wait for a call counts while it lasts. At first a poll did too, which [ended jobs](polled-receive-ends-an-elastic-job.md). A wait for its future never reaches the backend, so that is still **open**. To abort every subgroup with an unfinished message instead would fail receives that were posted ahead, and now survive a loss.

**Cost.** A loss now also aborts a background thread's group if the attempt itself is waiting for a call there.

**Test.** `wait_for_a_message_of_the_last_attempt` in `tests/python/test_torch_survivors.py`, which hangs without the mend. `wait_for_a_future_of_the_last_attempt` is expected to fail.
