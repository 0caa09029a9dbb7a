# 40,000 sends, and a receive into the buffer of the last, stopped all other receives

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_hurried_sends_take_every_slot.py`). It took no fault.

**Cause.** The sends up to that one began whatever the limits were, so that its input would be copied. They took every slot.

**Mend.** They take at most half, and a receive that has arrived gives its slot back while it waits.

**Cost.** None.

**Test.** `test_sends_that_a_receive_waits_for_leave_slots_for_other_receives` in `tests/system/test_api_overlaps.py`.
