# A background thread's asynchronous call stalled an `ElasticJob`'s step

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_background_wait_stalls_an_elastic_job.py`. It took no fault.

**How it showed.** A thread gathered a DTensor in a group of its own, and one rank's thread was late. The others' attempts waited for that gather, and the late rank's commit found no majority.

**Cause.** An attempt left a call to its thread only if that was blocked in it. A DTensor's calls are asynchronous, with a later wait.

**Mend.** An attempt waits only for the calls of its own thread, of callbacks and of autograd. That rule already told which subgroups a step uses, and now has one home (`works_for`).

**Cost.** An attempt no longer waits for a call that a thread of the script starts and nobody waits for. It still fails if such a call has failed by its end, or is in the default group.

**Test.** `asynchronous_call_of_a_background_thread` in `tests/python/test_torch_survivors.py`, which fails without the mend.
