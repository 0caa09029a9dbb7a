# An uncaught error went unnoticed if the group was formed in a greenlet

> **Bugs of 0.4.0.**

An outside test of the PyTorch backend found it. The peers got no quote of the error, and the exit counted as a clean one.

**Cause.** The package took the bottom of the running stack for the script's frame, and each greenlet has its own stack.

**Mend.** It asks the first greenlet. That costs nothing.

**Test.** `test_an_uncaught_error_is_seen_after_a_first_use_in_a_greenlet` in `tests/python/test_closing.py`.
