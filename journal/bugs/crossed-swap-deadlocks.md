# Two sends, and two receives into their buffers in the other order, deadlocked

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_crossed_swap_deadlocks.py`). It took shared memory, whose sends let go of their inputs only when they end.

**Cause.** A receive that had arrived went back to the head of its queue, and held back the receive that its peer needed.

**Mend.** It now waits in a queue of its own. While one does, the other receives of its group begin without waiting for earlier writers of their buffers, since those may be waiting for it too. They arrive in copies, and are delivered in order.

**Cost.** Such receives each hold a copy meanwhile.

**Test.** `test_receives_may_overwrite_the_buffers_of_sends_in_any_order` in `tests/system/test_api_overlaps.py`.
