# A sender timed out while its receive waited behind another call's long copy

> **Bugs of 0.4.0.**

A reading of the code found it. Memory whose pages come slowly shows it: one receive takes 6.4 s to copy, and the sender of a second fails after its timeout of 4 s.

**Cause.** One thread makes the copies for which nobody waits, and only a receive's own copy counted as progress.

**Mend.** All copies go in steps of 1 MiB, and so does the test of memory before one (`CopyMeter`). The library counts those steps for each receive that waits for the thread, or for the call that is being copied.

**Test.** `test_a_sender_outlasts_a_long_copy_that_its_receive_waits_behind` in `tests/system/test_api_overtaking.py`. A first mend that left the test of memory in one piece failed its second case.

**Cost.** An atomic addition for each step. An accessor is given a whole output in steps too.
