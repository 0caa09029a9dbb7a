# Waiting for a collective that had overtaken a small one took up to a second

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_wait_for_the_last_collective_oversleeps.py`). A step of 20 ms took 1,000, with no fault.

**Cause.** Collectives end in order, and the waiter listened only for its own slot. Nobody heard when the earlier one was concluded.

**Mend.** A collective that is held back has those before it watched. A waiter whose slot is concluded also listens for its call to move.

**Cost.** The progress thread is woken in that case.

**Test.** `test_waiting_for_the_last_collective_takes_no_longer_than_for_each` in `tests/system/test_api_endings.py`.
