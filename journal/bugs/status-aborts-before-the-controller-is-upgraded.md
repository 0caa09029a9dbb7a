# `weft status` aborted while the controller was still of 0.3

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_status_aborts_before_the_controller_is_upgraded.py`.

**The cause.** It read two newer fields of the answer, and nothing caught the exception.

**The mend.** Those lines are left out where the fields are. Any other answer that cannot be read gives an error, which points to the controller's release.

**The cost.** None.

**The test.** `test_status_outlives_an_answer_from_another_release`, in `tests/system/test_operators.py`.
