# A receive succeeded after its rank had left, and releasing it wrote the buffer

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_receive_is_delivered_after_destroy.py`). The message only had to reach the daemon before that read of the leaving.

**Cause.** The outcome was left to the daemon, since taking the slot back would not have told when the daemon let go of the memory.

**Mend.** A slot can now be *withdrawn*: it cannot succeed, but the daemon still concludes it. If the daemon has already won, the receive is delivered before its rank has left. The slot carries the reason, which the sender is told.

**Cost.** The protocol between library and daemon is now version 6.

**Test.** `test_a_receive_that_has_not_arrived_by_then_fails_with_its_send` and the one after it, in `tests/system/test_api_endings.py`. They replace a test that allowed either outcome. The soak catches two planted bugs of this kind.
