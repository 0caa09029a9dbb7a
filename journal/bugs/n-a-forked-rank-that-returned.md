# A forked rank that returned counted as dead

> **Bugs of 9d21989: PyTorch and Python.** A child of multiprocessing runs no exit handler, and so counted as dead.

**How it showed.** A tester of the clients started ranks by multiprocessing's `fork` and `forkserver`. One returned without destroying its group, and the others were told that it had died.

**Cause.** Leaving hung on `atexit`, and such a child ends by `os._exit`.

**Fix.** `python/weft/_endings.py` also registers a finalizer with multiprocessing, for the NumPy client and for PyTorch. A finalizer runs before the child's other threads have ended, and they may still use their groups.
So it starts a thread that waits for them and then leaves. An exception that ended the child is quoted to the other ranks.

**Test.** `test_a_forked_rank_that_ends_has_not_died`. **Cost.** None.

**A second tester** forked the ranks inside an `except` clause, as a retry does. A rank that returned then aborted its group, quoting its parent's exception. Only one that has reached multiprocessing's own frame now counts, and the test has such a case.
