# In an exit handler, `weft_last_error` gave freed memory

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_last_error_is_freed_before_exit_handlers.py`). A call that failed there wrote into a block of the application.

**Cause.** The message was a thread-local string, which `exit()` destroys first.

**Mend.** It is an array with no destructor. A message of over 1 KiB is also kept whole on the heap, until the destructors of its thread's keys have had their first round.

**Cost.** 1 KiB for each thread.

**Test.** `tests/system/test_api_last_error.py`.
