# A daemon thread that was inside PyTorch at exit ended the process with SIGABRT

> **Bugs of 0.4.0.**

**How it showed.** The authors of [the backend](../a-backend-in-cpp.md) noted it. Only Weft's own waits were safe.

**The cause.** Python unwinds a thread that wants the GIL while it finalizes, and PyTorch's destructors turn that into `std::terminate`.

**The mend.** Once the exit has begun, the backend's terminate handler parks such a thread. Any other reason to terminate goes to the earlier handler.

**The cost.** None.

**The test.** `tests/python/test_torch_endings.py`, with `returns_beside_a_computing_thread`.
