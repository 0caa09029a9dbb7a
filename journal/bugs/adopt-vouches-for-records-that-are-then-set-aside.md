# `weft adopt` vouched for records that the nodes then set aside

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_adopt_vouches_for_records_that_are_then_set_aside.py`.

**The cause.** It never read which fabric they named.

**The mend.** It does, and refuses another salt's. With `--marked` it takes their files and receipts.

**The cost.** None.

**The test.** `test_records_of_another_salt_are_adopted_only_on_request`, in `tests/system/test_stored_states.py`.
