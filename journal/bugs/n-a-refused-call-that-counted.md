# A call that was refused still counted, and its retry met another

> **Bugs of 9d21989: clients and departures.** A subset counted before it was formed, so a retry joined another group and got a wrong sum.

**How it showed.** A tester of the clients and a tester of the core both found it. `weft_group_subset` was refused, for want of a free request or of a daemon, and was called again.
That rank's first subset was then the others' second. Two all-reduces of different subsets met, and both ranks got `WEFT_OK` and 1001, where 2 and 2000 were right.

**Cause.** Ranks agree on a subset's id by counting, and the count went up before the join could fail. Likewise a join that failed had used up its id, so it could not be repeated.

**Fix.** A subset counts once it is formed, and a join that fails gives its id back. That is safe even if a daemon admitted it and died before it answered, because peers learn of a rank only from its operations.

**Two siblings** were found by reading every place that counts. An operation took its number before its message was allocated, so one that ran out of memory there skipped a number. It now counts once it is sent.
And a call that waits, with an output that is not mapped, returned `WEFT_INVALID` after the operation had succeeded.
The group went on, so the retry was summed with the others' next call. That error now aborts the group, as the guide always said of errors from `weft_wait`.

**Tests.** `tests/system/test_api_retries.py`. **Cost.** None, and no format changed.

**A second tester** had a join fail for a frozen daemon. That woke, admitted the rank and found it dead, so the retry was refused. A daemon now skips a join that its client has taken back (`test_a_join_that_a_frozen_daemon_reads_too_late_leaves_its_id_unused`).
One that freezes in the very moment of admitting still refuses the retry, with `WEFT_INVALID`.
