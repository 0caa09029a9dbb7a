# NumPy's `Group.close()` aborted the group for an unmatched receive

> **Bugs of 0.4.0.**

A reading of the promises found it: the C API only withdraws such a receive. `close()` aborted for any unfinished request, so that it could wait for them all.

**Mend.** If only receives are left it leaves first, and then waits. It costs nothing. **Test.** The last of `tests/python/test_closing.py`.
