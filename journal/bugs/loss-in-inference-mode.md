# A death ended an `ElasticJob` whose next attempt ran in inference mode

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `loss_in_inference_mode_ends_the_job.py`. It breaks P260 and P363.

**How it showed.** The first `backward()` after that evaluation raised on all ranks.

**Cause.** The new wrapper's buckets, the state that is sent and the copies of the gradients were made in the caller's mode, and nothing may write to such tensors later.

**Mend.** They are made outside inference mode.

**Cost.** None.

**Test.** `death_in_inference_mode` in `tests/python/test_torch_survivors.py`, which fails without the mend.
