# Killing a job with 24,000 waiting sends stalled another job's all-reduce

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_failed_sends_stall_the_daemon.py`).

**Cause.** To add a failure walked all 4,096 that are kept, three times.

**Mend.** They are indexed by transfer and by user. The indexes take about 400 kB at most.

**Test.** `UnawaitedFile.NoUserPushesOutAnothersRecordOrStallsTheHost`.
