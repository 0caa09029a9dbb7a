# A copy of 256 MiB was kept for as long as calls of 16 MiB went on

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_large_copy_is_never_given_back.py`). It should go after three seconds.

**Cause.** Smaller calls borrow parts of a large spare, and each return counted as a use of the whole.

**Mend.** Only a use of the whole counts, and a block that is overdue is divided no further.

**Cost.** The smaller calls fault in pages of their own once.

**Test.** `SmallerCallsDoNotKeepALargeBlock` in `tests/unit/client/arena_test.cc`.
