# A call that found no memory did not wait its turn

> **Bugs of 9d21989: PyTorch and Python.** A call that found the connection's memory full aborted its group, and now waits its turn.

**How it showed.** A tester of the clients started 70 broadcasts of 1 GiB under PyTorch, with a late root. The 64th aborted the group.

**Cause.** The backend counted a connection's requests, but not its 64 GiB.

**Fix.** A queue that has a call in flight starts no more beyond half of the memory, which leaves room for the others. The first call of a queue is always tried, since only the library knows the gaps.
If that refuses it while much is in flight, it is tried again every 50 ms. It fails with the refusal once nothing on the connection has ended for its timeout, so that ranks which have both filled their memory with sends get an error.

**Tests.** `more_than_fit_in_memory` and `memory_that_never_comes_free` in `tests/python/ranks/cases.py`. **Cost.** One queue has at most 32 GiB in flight. No format changed.
