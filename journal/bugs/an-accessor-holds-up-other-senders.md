# An accessor that blocked held up the senders of other receives

> **Bugs of 0.4.0.**

An outside test of the client found it before any release had it. A rank started two plain receives, and a send whose accessor waited for the second. Its peer's first send timed out.

**Cause.** [A send now waits for its receiver's copy](a-send-succeeds-without-its-receive.md). One thread made all the copies for which nobody waited, and it was inside the accessor.

**Mend.** Before one of the library's threads enters an accessor, it sees to it that a stand-in is free (`Client::provide_stand_in`). Stand-ins make only the large copies that a sender waits for.

**Test.** `test_accessors_that_block_hold_up_no_other_receives_sender` in `tests/system/test_api_joint_outcomes.py`. It fails without the mend.

**Cost.** A client that uses accessors keeps one more thread for each that ran at once, and one of them is woken with the progress thread. There are at most 64. While all are blocked, a copy again waits for one of them, or for a thread that waits for its receive.
