# A call about a file obeyed another call's timeout

> **Bugs of 9d21989: files.** A call about a file obeyed another call's timeout, or was given an old failure.

**How it showed.** A cancellation with 1 s waited for the hour of an earlier one that had been interrupted. A send with 60 s failed after the 0.3 s of one that joined it.
In soak seed 960049768 a retry was told "No space left" long after the disk had been mended.

**Cause.** Calls under one identity share a transfer or a question, which had one timeout: the first for a question, and the last for a send. They also shared its session, to which a receiver repeats a failure.

**Fix.** `Callers` keeps a timeout for each, counted from the last progress or from the call. One that runs out fails alone. It takes with it the calls of applications that have left, since a send that has been
reported as failed must not take its turn later for nobody. A call that joins begins a new session, which the receiver gives a fresh try.

**Tests.** `FileCallers.*`, `test_two_sends_under_one_identity_keep_their_own_timeouts`, and the seed in `tests/unit/soak/slow_disks_test.cc`.

**Cost.** A call that joins drops the answer that is on its way, which costs a round trip. No format changed.

**A second reader** gave all callers the latest timeout again, and no new session: the four tests of `FileCallers` that belong here then fail, as the system test does with 0.2.0. Reading how callers leave and lapse around the turn found nothing.
