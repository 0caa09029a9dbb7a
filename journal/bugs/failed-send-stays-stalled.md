# A send that has failed stays in the status as a stalled operation

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `repro_failed_send_stays_as_a_stalled_operation.py`. It breaks P313, and is **open**.

**How it showed.** A source changed, and its send failed. The receiver listed it as stalled until its timeout of 600 s, which raises `WeftOperationStalled`. Cancelling clears it.

**Cause.** A sender that gives up tells the receiver nothing, since it may send again. No mend has been tried.

**Test.** `tests/open_bugs/failed_send_stays_stalled.py`, expected to fail.
