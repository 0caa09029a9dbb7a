# A rank that had once printed an error aborted its groups when it ended well

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P269.

**How it showed.** After `code.InteractiveInterpreter` had printed an error, the rank ended with status 0, and a message between two others failed with `AbortedError`.

**Cause.** `sys.last_value` was taken for what had ended the script. Whatever prints a traceback may set it.

**Mend.** It counts only if its traceback begins in the script's outermost frame.

**Cost.** None.

**Reproducer and test.** The case `returns_after_printing_an_error` of `tests/python/test_torch_endings.py`. It fails without the mend.
