# An early `close()` stalled an `ElasticJob` for its whole timeout

**Found by** an outside test of PyTorch, with `repro_close_beside_messages_costs_a_timeout.py`. It breaks P241.

**How it showed.** One rank of a pipeline closed, and the others waited 30 minutes for its message. They did the same in a subgroup that they made with it afterwards.

**Cause.** A rank that closes stays for the vote on the last step. It learnt that the others go on only by meeting another collective.

**Mend.** The few ranks that write to the store also note there how many attempts they have begun. A closing rank that reads more than its own aborts the group, and the others vote.

**Cost.** Five more writes a second from each of those ranks. If the store is lost, or all of those ranks close, the stall is as before.

**Tests.** `close_beside_messages` and `close_before_a_new_subgroup` in `tests/python/test_torch_survivors.py`. Both hang without the mend.
