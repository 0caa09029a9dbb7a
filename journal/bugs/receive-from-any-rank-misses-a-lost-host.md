# A receive from any rank did not notice that every sender's host was lost

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_receive_from_any_rank_misses_a_lost_host.py`. It waited out the whole timeout, and named nobody.

**The cause.** Only operations watched hosts, and such a receive has none yet.

**The mend.** While a rank asks for senders, the daemon's `SenderWatch` asks after the remaining ranks' hosts. If none answers, it names one, and `weft_find_sender` fails at the group's limit.

**The cost.** Up to 128 queries a second for the group, while no host answers.

**The test.** `all_senders_cut_off`, run by `tests/python/test_torch_receives.py`.
