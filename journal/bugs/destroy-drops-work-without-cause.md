# destroy_process_group aborted a collective although there was no exception, interrupt or signal

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_destroy_drops_work_without_cause.py`. Either its caller was also installed as a signal handler, or a wait for an `irecv` had once reached its limit.

**The cause.** A handler was known by its code alone. And any task that the script had stopped waiting for gave up all the others.

**The mend.** A handler's code counts only if it assigns to or deletes its arguments, which otherwise show whether a signal has called it. A message whose wait has reached its limit gives up only itself.

**The cost.** After such a wait, destroying a group waits for its collectives as at any other time.

**The test.** `tests/python/test_torch_endings.py`, with `destroys_by_calling_its_handler` and `destroys_after_trying_receives`.
