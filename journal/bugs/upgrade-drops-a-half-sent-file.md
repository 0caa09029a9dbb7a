# An upgrade from 0.3 that reached a receiver long before its sender dropped a half-sent file

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_upgrade_drops_a_half_sent_file.py`.

**The cause.** The daemon of 0.3 cannot talk to the upgraded receiver, gives the send up after its timeout, and erases its journal. The guide allowed any order.

**The mend.** That is the old program's doing, and it cannot read anything that a new one says. So the guide now has every daemon stop before any is upgraded. The script passes on any change to that sentence, so its result shows nothing.

**The cost.** No file moves during that upgrade.

**The test.** `test_transfers_keep_their_outcomes_and_half_sent_files_resume`, in `tests/system/test_stored_states.py`, follows that order for 0.1 to 0.4.0.
