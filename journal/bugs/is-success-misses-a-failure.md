# is_success() and exception() did not tell of a failure until somebody had waited

> **Bugs of 0.4.0.**

**How it showed.** A comparison with 0.3's guide found it. In 0.3 they did.

**The cause.** They read an outcome that only `wait()` and `is_completed()` collected.

**The mend.** They poll too.

**The cost.** None.

**The test.** `failure_that_nobody_has_waited_for`, run by `tests/python/test_torch_chained.py`.
