# Some slips in a cabling plan were dropped without a word

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_plan_lines_are_dropped_in_silence.py`.

**The cause.** An attribute without brackets, and two ports without `--`, are valid DOT with another meaning. `formerly` was read only for hosts.

**The mend.** Each is refused, with its line.

**The cost.** A plan that has such a line must be corrected.

**The test.** `test_a_line_of_a_plan_that_would_be_misread_is_refused`, in `tests/system/test_old_records.py`.
