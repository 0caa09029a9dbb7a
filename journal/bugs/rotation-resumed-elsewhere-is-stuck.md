# A rotation that was resumed on another machine never finished

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_rotation_resumed_elsewhere_is_stuck.py`.

**The cause.** The second run copied its older file over the only one that had taken the last step, and that node could not go back.

**The mend.** A run first takes any later step of the same rotation that a node holds.

**The cost.** One more round of reports, when a rotation is resumed.

**The test.** `test_a_rotation_that_stopped_in_its_last_step_goes_on_from_another_machine`, in `tests/system/test_keys_and_upgrades.py`.
