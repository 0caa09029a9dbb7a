# A step succeeded on the stale output of a call that had failed

> **Bugs of 0.4.0.**

**Found by** an outside test of votes, with `step_after_a_failed_plain_call.py`. It breaks P111.

**How it showed.** Each rank started a plain all-reduce into `y`, did not wait for it, and made a step on `y`. A rank had left, so the plain call failed. The step went on without that rank, and gave the sum of what `y` had held before.

**Cause.** In one group, a call fails with the call whose output it reads. A step's next try is in another group. It waited for the earlier calls to let go of its buffers, but did not ask how they had ended.

**Mend,** since replaced by [one rule for all spoilt outputs](../spoilt-outputs.md). A step notes the group's unreleased calls that write any of its inputs (`Client::watch_writers_of`). If one of them does not succeed, the rank does as for a lost root: the rest of its step is empty, so the step fails on every rank, and the group can make another.
A call that has ended does not count once the application has released a failed one, or has been refused a new one, since it may then have filled the output anew.

**Cost.** Such a step fails although a majority is left. A step beside unreleased calls looks through the client's requests once.
A call that the application has released is its own to check, also by Python's `done()`.

**Tests.** `test_no_step_reads_what_a_failed_call_was_to_write` fails without the mend. `test_a_step_goes_on_beside_a_failed_call_that_owes_it_nothing` bounds it.
