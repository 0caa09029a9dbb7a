# The end of a script cut off a sparse sum, or a callback that went on in a later group

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_exit_cuts_off_work_that_needs_a_later_group.py`. The other ranks got `PeerLostError`.

**The cause.** Each group was closed before the next was drained. `destroy_process_group()` did the same.

**The mend.** All groups that have futures are drained before any is closed. A sparse sum's second group is closed only with its first.

**The cost.** None.

**The test.** `tests/python/test_torch_endings.py`, with `sparse returns`, `callback returns` and `callback destroys`.
