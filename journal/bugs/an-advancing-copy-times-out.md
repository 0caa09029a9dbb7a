# A message timed out while its receiver's copy advanced

> **Bugs of 0.4.0.**

An outside test of the client found it before any release had it. A receive of 32 MiB, by an accessor that took 0.26 s for each slice, failed at both ends under a timeout of 2 s.

**Cause.** [A send now waits for that copy](a-send-succeeds-without-its-receive.md), but the daemon knew nothing of its slices.

**Mend.** Once all the bytes have come, the library marks the slot after each slice (`kOutputCopyAdvanced`). The daemon counts that as progress, of which the sender hears when it asks. A receive's output that was written whole is now written in steps of 1 MiB.

**Test.** `test_a_copy_that_advances_may_outlast_the_timeout` in `tests/system/test_api_joint_outcomes.py`. Both cases fail without the mend.

**Cost.** The daemon dates a slice by when it sees the mark, so a copy that stops halfway times out up to one round of queries late.
