# One lost host ended an `ElasticJob` whose attempt waited for a message in a subgroup

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_message_in_a_subgroup_ends_an_elastic_job.py`. It breaks P241 and P260.

**How it showed.** Four ranks passed a tensor round a ring, in a group that `wrap` had made. One went silent, or closed early. Its neighbours' errors left `attempt()` and ended their scripts, and the last rank found no majority.

**Cause.** An error counted as a loss only if a collective or the default group had failed. Here neither had.

**Mend.** The job also asks each group on which the attempt, or `wrap`, has called. One that lost a rank in an earlier vote is not asked, so a script that still calls on it gets that error.

**Cost.** One question for each such group, after an error.

**Test.** `close_among_messages_of_a_subgroup` in `tests/python/test_torch_survivors.py`, which fails without the mend.

The same test of PyTorch found a sibling (`repro_silent_host_during_wrap_ends_an_elastic_job.py`): a timeout in a subgroup on which `wrap` called ended the job. The same mend covers it, and its test is `timeout_in_a_subgroup_of_wrap`.
