# A call that ended after the profiler had stopped wrote to freed memory

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_profiler_stopped_before_a_call_ends_corrupts_memory.py`. Unrelated objects changed, or the rank crashed. An earlier crash in Kineto's destructors fits this cause, but was never reproduced, nor since the mend in 3,000 profiles with unfinished calls and 20 exits, by eight ranks at a time on three cores.

**The cause.** Stopping the profiler frees its events, and the backend ended each whenever its call did.

**The mend.** The backend ends a profiler's open events just before it stops. PyTorch has no hook there, so `groups.py` wraps its `_disable_profiler`. For a profiler that is stopped in some other way, `ProfilerEvent` ends an event only while that profiler's callback is installed. That check alone leaves a short race, and the GIL does not close it: PyTorch releases the GIL while it stops.

**The cost.** An unfinished call's event ends with the profile.

**The test.** `calls_that_outlast_the_profiler`, run by `tests/python/test_torch_chained.py`.
