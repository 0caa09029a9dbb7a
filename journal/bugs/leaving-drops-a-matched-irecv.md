# Destroying a group dropped an irecv whose send was waiting

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_leaving_drops_a_matched_irecv.py`. The tensor stayed unwritten, and the sender failed.

**The cause.** `Group::drain` waited only for receives that the inbox had started. Beside that, it waited out the whole timeout for the future of a receive that was never matched.

**The mend.** It also waits until a search that began after it has found no send. It waits for callbacks only once their call has ended.

**The cost.** Leaving with an unmatched `irecv` waits until half a second after the last receive was posted or ended.

**The test.** `leaving_with_sends_waiting` and `leaving_with_the_future_of_an_unmatched_receive`, run by `tests/python/test_torch_receives.py`.
