# A daemon that could open only 1,024 files failed sends, and did not let them wait

> **Bugs of 0.4.0.**

An outside test of files found it, and left no script.

**Cause.** It had 1,024 places for sends whatever its limit, and each keeps its source open.

**Mend and cost.** Under a limit of 2,048 it has fewer places: 340 with a limit of 1,024.

**Test.** `test_send_fates.py::test_sends_wait_for_a_daemon_that_may_have_few_descriptors`.
