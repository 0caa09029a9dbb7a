# A call that ended after the profiler had stopped wrote to freed memory

**How it showed.** An outside test of the PyTorch backend found it, with `repro_profiler_stopped_before_a_call_ends_corrupts_memory.py`. Unrelated objects changed, or the rank crashed. An earlier crash in Kineto's destructors fits this cause, but was never reproduced.

**The cause.** Stopping the profiler frees its events, and the backend ended each whenever its call did.

**The mend.** `ProfilerEvent` ends one only while its profiler's callback is installed. It holds the GIL meanwhile, as PyTorch does while it stops a profiler. PyTorch 2.16 itself guards a profiler of all threads.

**The cost.** Under the profiler, an event and its future can end up to 5 ms late while the script runs Python.

**The test.** `calls_that_outlast_the_profiler`, run by `tests/python/test_torch_chained.py`.
