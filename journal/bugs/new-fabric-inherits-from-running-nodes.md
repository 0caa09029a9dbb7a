# A new fabric took over the drains of the last one, if its nodes were restarted one at a time

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_new_fabric_inherits_from_running_nodes.py`.

**The cause.** Running daemons took up the new key, and control messages named no fabric.

**The mend.** [They now do](saved-file-reverts-when-salt-is-mended.md). Daemons of 0.4.0 cannot be told apart, so stop those before you replace their fabric.

**The cost.** Nothing more.

**The test.** `test_a_new_fabric_learns_nothing_from_nodes_that_still_run_as_the_last`, in `tests/system/test_wrong_files.py`.
