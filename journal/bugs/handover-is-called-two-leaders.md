# A drain during a handover was refused with "both lead"

> **Bugs of 0.4.0.**

**Found by** an outside test of restores. Three controllers shared one etcd, the second hung, and the first was stopped while `weft drain` ran. The drain was refused, with the advice to stop a leader.

**Cause.** Controllers are asked in turn, with 2 s for a hung one. So the old leader's summary was paired with its successor's.

**Mend.** If two seem to lead, they are asked again until only one does. That costs nothing otherwise.

**Reproducer and test.** `test_a_handover_beside_a_hung_standby_is_not_taken_for_two_leaders`, in `tests/system/test_controller.py`, which fails without the mend.
