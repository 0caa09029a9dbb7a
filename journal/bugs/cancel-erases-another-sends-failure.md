# Cancelling one send erased the record of another's failure

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_cancel_erases_another_sends_failure.py`). Sending to a second receiver under the same identity did so too.

**Cause.** Whether a failure had been seen was a flag of its slot, which the next send reused. And records ignored the receiver.

**Mend.** [Failures are acknowledged](flushed-send-vanishes-as-it-fails.md) by identity and receiver. A receiver that has got a new number is known by its key. It costs nothing more.

**Test.** `test_send_fates.py::test_a_failure_outlasts_other_sends_in_its_slot_and_under_its_identity`.
