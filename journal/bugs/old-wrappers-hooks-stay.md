# An `ElasticJob`'s old wrappers left hooks and buffers behind

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `old_wrappers_hooks_stay.py`. It breaks P255, P260 and P261.

**How it showed.** With DDP's `delay_all_reduce_named_params`, a delayed gradient was never summed again after a death, so the ranks differed. With that option or the Python reducer, a newcomer ended the job with a mismatch.

**Cause.** The job removed only the hooks of DDP's reducer. And DDP moves a delayed gradient into the buffer that it sums only if that is `None`.

**Mend.** The other hooks are removed too. Each attempt begins by moving into that buffer the gradients that lie elsewhere, which also covers those that a failed attempt has put back (`wrappers.py`).

**Cost.** It reads private fields of DDP.

**Test.** `test_an_elastic_job_changes_its_wrapper` in `tests/python/test_torch_survivors.py`, which fails without the mend.
