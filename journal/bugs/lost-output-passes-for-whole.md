# A command whose output met a full disk exited with 0

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools: `weft export linux leaf0 > /dev/full`. `weft status --json` aborted there.

**Cause.** Nothing checked the last flush of the standard output, or caught the exception of a longer write.

**Mend.** `main` does both, for every command, and exits with 1. It costs nothing. At first `weft capture -w - | head` failed too, and a full disk under both streams aborted, as an outside test found (`repro_exit_statuses_after_a_failed_output.py`). A reader that has gone is now no failure.

**Test.** `test_output_that_a_full_disk_has_lost_is_a_failure`, which fails without the mend.
