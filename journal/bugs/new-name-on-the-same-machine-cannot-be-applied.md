# `apply` took a machine's daemon under a new name for the old host, still running

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_new_name_on_the_same_machine_cannot_be_applied.py`.

**The cause.** Any answer under the old host's number counted as that host's.

**The mend.** An answer that names another host does not.

**The cost.** None.

**The test.** `test_a_machine_may_run_under_its_new_name_before_that_is_applied`, in `tests/system/test_old_records.py`.
