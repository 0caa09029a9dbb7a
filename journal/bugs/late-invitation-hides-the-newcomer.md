# An invitation that was read once the next step had begun called the newcomer an old rank

> **Bugs of 0.4.0.**

**Found by:** An outside test of the client, with `repro_late_invitation_hides_the_newcomer.py`. There was no fault.

**Cause:** Each step began by clearing the former ranks.

**Mend:** They are kept, and only `weft_group_former_rank` stops showing them.

**Cost:** Nothing measurable.

**Test:** `test_a_newcomer_knows_who_is_new` in `tests/system/test_steps_in_doubt.py`.
