# Polling an uneven all-to-all crashed its process

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_polled_alltoall_uses_freed_memory.py`). It took a large own part, at most 256 KiB from the others, and no fault.

**Cause.** Whether a copy was quick was worked out afresh from its loan, which another thread was changing without the lock. Once little was left, the poller made the same copy and freed the loan under that thread.

**Mend.** A copy's kind and state (`Operation::Copy`) are settled when it falls due, and nobody asks the loan of a copy that is taken. `CallEngine::end` checks that.

**Cost.** None.

**Test.** `test_polling_does_not_take_over_a_copy_that_another_thread_makes` in `tests/system/test_api_endings.py`. In `weft soak --clients`, taking, making and finishing a copy are now separate turns.
