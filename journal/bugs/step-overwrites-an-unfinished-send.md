# A step in place overwrote the buffer of an earlier send, so the message held the sum

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_step_overwrites_an_unfinished_send.py`. An outside test of the client found it too, with a script of the same name.

**Cause:** The step copied its results to the application's memory without asking the client's queues.

**Mend:** Each copy waits until no call of the group has yet to read or write those bytes. That wait comes after the barrier, so the receive may follow the receiver's step. A step also waits so before it runs again in a successor. NumPy's `step` no longer waits for all unfinished calls, which could deadlock. An output that cannot be written is refused before the step begins.

**Cost:** A step waits for such a send, as a plain all-reduce does.

**Test:** `test_a_step_overwrites_no_unfinished_send` in `tests/system/test_steps_in_doubt.py`.
