# A forked child exited with 0 over a failed send, and counted as dead

> **Bugs of 0.4.0.**

**Found by** an outside test of Python, with `repro_childs_late_thread_ends_unheard.py`. It breaks P280 and P287.

**How it showed.** A child of `multiprocessing` left a thread behind, which connected only after the function had returned. Its failed send was never printed, and its peers were told that it had died. The same befell a child that had chosen `spawn` for its own children. After `sys.exit(256)` only the status was wrong.

**Cause.** The package ends a forked child from a finalizer, and those had already run. It also asked the start method how the child had been made, and guessed the status from the exception.

**Mend.** The thread that ends the child starts at once if the finalizers have run. The child's stack tells whether it was forked, and `multiprocessing`'s own frame what the status will be.

**Cost.** None. The first mend looked at the stack too early, and so missed a child that was forked in a greenlet (`repro_child_forked_in_a_greenlet_ends_unheard.py`, of an outside test). The test now has that case.

**Test.** `test_it_does_so_however_a_child_ends` in `tests/python/test_closing.py`. Its six forked cases fail without the mend.
