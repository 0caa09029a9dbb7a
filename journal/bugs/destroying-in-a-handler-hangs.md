# destroy_process_group hung in some signal handlers, and in an exit handler after an exception

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_destroying_in_a_handler_hangs.py`. It waited out the group's timeout.

**The cause.** A signal handler was known only by `__code__`, and an exception only by `sys.exc_info()`.

**The mend.** A frame also counts as a handler if it was given a signal's number and the frame before it. Partials and callable objects are unwrapped. Once the script has ended, `exits.terms` decides for destroying as it does for the exit.

**The cost.** None.

**The test.** `tests/python/test_torch_endings.py`, with `partial_handler`, `object_as_handler` and `raises_and_destroys_at_exit`.
