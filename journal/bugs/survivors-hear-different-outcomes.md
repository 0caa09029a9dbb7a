# One step told its survivors of different losses, sizes and ranks

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_survivors_hear_different_outcomes.py`. It took one death in a step's barrier.

**Cause:** Ranks whose barrier failed moved to the successor although the step stood. Those that had passed it knew of no vote.

**Mend:** A step that stands ends in the group that computed it, on every rank. All move on in their next call, which reports the loss.

**Cost:** `WEFT_LOST_BUT_COUNTED` is never given. Plain calls between those two steps fail on all ranks, and not on some.

**Test:** `test_a_loss_in_the_barrier_is_told_by_the_next_step` in `tests/system/test_steps_in_doubt.py`. `soak --elastic` compares the ranks that each step leaves.
