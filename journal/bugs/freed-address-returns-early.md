# A freed buffer's address came back after 1 GiB, where 4 were promised

> **Bugs of 0.4.0.**

A comparison of the documents of 0.3 and 0.4 found it (P214). A call on the freed buffer then goes unnoticed.

**Cause.** Two limits of 1 GiB: on the offsets that are handed out in turn, and on idle mappings, whose addresses the kernel gives out again once they are unmapped.

**Mend.** The first is 4 GiB again. An idle mapping stays until 4 GiB more have been mapped, however large the buffers that are freed meanwhile.

**Test.** `AFreedBufferIsRefusedUntilFourGibibytesMoreHaveBeenHandedOut` in `tests/unit/client/arena_test.cc`.
The script `freed_address_returns_early.py` also demanded rising addresses, which was never promised and which the kernel does not give. It fails under this mend, with 3 GiB of distinct addresses. The test asks instead, after each of 4 GiB of buffers, that the first is still refused.

**Cost.** Some GiB of addresses, and no memory. A process with a `ulimit -v` under 64 GiB, in which 0.3 could not run, keeps the old bound. A tenant without `userfaultfd` reuses offsets at once, since each that it lends counts for good.

## What that mend broke

An outside test of the client found that under `ulimit -v 4000000`, a program that frees 16 MiB and keeps one page in each step failed after 184 steps. 0.4.0 passes.
Offsets rotated over 4 GiB whatever the limit, and each small buffer keeps a window of 20 MiB mapped. Under such a limit they rotate over 1 GiB again, at the cost of one `getrlimit` for each new block.
`test_small_buffers_between_large_ones_do_not_use_up_the_addresses` sets the limit before and after connecting, and fails in both ways without the mend.

An outside test of files then found the same under `ulimit -v 1500000`, at step 78. So offsets rotate over no more than a quarter of the limit. Under 4 GiB, a freed address therefore returns sooner. The test's third case fails without that.
