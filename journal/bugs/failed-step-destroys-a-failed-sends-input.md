# A step that failed had overwritten the input of an earlier send

> **Bugs of 0.4.0.**

**Found by:** An outside test of the client, with `repro_failed_step_destroys_a_failed_sends_input.py`. It took an all-reduce that was not in place.

**Cause:** Only outputs that overlap the step's own inputs were kept aside.

**Mend:** All are, while the group has other requests.

**Cost:** One copy of those outputs, in that case.

**Test:** `test_a_failed_step_leaves_the_input_of_an_earlier_send_alone` in `tests/system/test_steps_in_doubt.py`.
