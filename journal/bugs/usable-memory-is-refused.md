# Memory from `memfd_secret` was refused as unusable

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_usable_memory_is_refused.py`). The opposite was a known limit: before Linux 5.14, a buffer that was not mapped crashed its caller.

**Cause.** The only check was `MADV_POPULATE_READ` or `MADV_POPULATE_WRITE`, which the kernel refuses for such mappings, and old kernels for all.

**Mend.** If that fails, a futex call reads each page, or adds nothing to it. That works on any mapping and kernel, and gives an error where the process would crash.

**Cost.** One system call for each page, in those cases only.

**Test.** `tests/unit/client/usable_memory_test.cc`, which imitates an old kernel with seccomp. No real one was tried.
