# `async_save` stalled an `ElasticJob` for the whole write

> **Bugs of 0.4.0.**

An outside test of the PyTorch backend found it, with one rank's disk taking 15 s. That rank was then voted out.

**Cause.** An attempt waited for the collectives of all threads, so also for the gather that ends a checkpoint.

**Mend.** It does not wait for a call in which another thread is blocked. If the step needs that result it has waited for that thread, and the failure of a call that has ended still counts. That costs nothing.

**Test.** `call_of_a_background_thread` in `tests/python/ranks/elastic_gradients.py`.
