# A daemon whose folder had been emptied set its own confirmed files aside at its next start

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_own_files_set_aside_as_unmarked.py`.

**The cause.** The mark was made only at the start, and a folder with transfers but no mark passed for an older fabric's.

**The mend.** The mark has a copy beside the state directory, which decides for a folder that has neither a mark nor a saved config. Making the mark again with `transfers` would have missed `rm state/*`, which leaves the folders.

**The cost.** Two empty files for each node.

**The test.** `test_what_arrives_in_a_folder_that_was_emptied_stays_through_a_restart`, in `tests/system/test_wrong_files.py`.
