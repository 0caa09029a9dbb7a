# Receives from any rank timed out while messages streamed in

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_queued_receives_from_any_rank_time_out.py`. Twelve were posted, and together took longer than the timeout.

**The cause.** The inbox counted from the script's first asking, and heeded no progress.

**The mend.** A held receive's time starts again while one of its tag is under way, or one that shares its memory is held. That one's timeout then runs.

**The cost.** None.

**The test.** `queued_receives_outlast_the_timeout`, run by `tests/python/test_torch_receives.py`.
