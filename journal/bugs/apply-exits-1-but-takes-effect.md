# `apply` said that a cabling was not in force, and it then came into force

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_apply_exits_1_but_takes_effect.py`.

**The cause.** A save that etcd had not answered was reported like one that was never sent.

**The mend.** A store has a third outcome, `kInDoubt`, also for an error of I/O in SQLite. `apply` then exits with 4, and a drain or undrain says that it may take effect.

**The cost.** The HTTP API answers 502 there, in place of 503 or 500.

**The test.** `test_an_apply_whose_save_is_unanswered_is_unconfirmed_and_can_be_repeated`, in `tests/system/test_etcd.py`.
