# A file was taken back from a quick consumer, and delivered again

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it (`repro_consumed_file_is_delivered_twice.py`): 56 of 300 files, if a consumer wrote to each as it appeared. Most of the other sends failed as in doubt, as they did in 0.4.0.

**Cause.** The [guard of the rename](a-changed-partial-file-takes-the-name.md) took a write that was reported before the move for one made before it. But the kernel shows the new name first, and reports the move afterwards.
And a look at the file after the rename found it changed.

**Mend.** The guard watches the partial file's folder, to which a write under the new name is never reported. If that has seen no change, the file counts as placed, whatever has happened to it since. It costs nothing.

**Test.** `test_no_file_is_taken_back_from_a_quick_consumer`. It fails without the mend. The case `written-after` no longer lets its send fail.
