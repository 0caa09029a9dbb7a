# A receive from any rank that a strided receive has passed is slow, and can time its sender out

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_passed_strided_receive_times_out.py`. It is **open**.

**How it showed.** `irecv(whole)` from any rank, and then `irecv(whole[::2])`, whose send came first. For 16 MB the first took 16 s and 1.8 GB. If it names its rank, it takes 1.8 s and 140 MB.

**Cause.** The backend gives the library a buffer for each element that the first may still write, and indexing those counts as no progress. Before receives could pass each other, this program timed out at any size. No mend has been tried.

**Test.** `passed_by_a_strided_receive` in `tests/python/test_torch_receives.py`, expected to fail.
