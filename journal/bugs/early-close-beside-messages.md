# An early `close()` stalled an `ElasticJob` for its whole timeout

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_close_beside_messages_costs_a_timeout.py`. It breaks P241.

**How it showed.** One rank of a pipeline closed, and the others waited 30 minutes for its message. They did the same in a subgroup that they made with it afterwards.

**Cause.** A rank that closes stays for the vote on the last step. It learnt that the others go on only by meeting another collective.

**Mend.** The few ranks that write to the store also note there the number of an attempt in which they wait in a group of all ranks. A closing rank that reads more than its own aborts the group, and the others vote.

**Cost.** Five more writes a second from each of those ranks. The stall is as before if the store is lost, or if none of those ranks waits in such a group.

**What that mend broke.** At first any attempt counted. An outside test (`repro_close_cuts_a_last_attempt_short.py`) had two ranks evaluate in a subgroup while the rest closed, and their block ended early, in silence. `close_beside_a_last_attempt_of_some` now guards that. Such an attempt was still ended if it sent messages in a group of all ranks, so [another mend](early-close-cuts-an-attempt-short.md) has replaced this one. The stall is still **open** if the store is lost, since nothing else reaches a rank that waits for a message (`lost_store` in `tests/python/test_torch_early_close.py`, expected to fail).

That test also found that a closer which woke between its abort and the closing of its group voted itself back in, and was aborted again, until the job ended (`repro_early_close_ends_an_elastic_job.py`, one close in 100 beside 20 ms of delay). It now leaves without a vote. No test forces that race.

**Tests.** `close_beside_messages` and `close_before_a_new_subgroup` in `tests/python/test_torch_survivors.py`. Both hang without the mend.
