# A stuck data queue

> **Bugs of 9d21989: health and steering.** A link that dropped only the data class was never found.

**How it showed.** A link dropped the data class and passed the priority class. `weft status` named nothing, and with the other spine drained the job failed. The review of `9d21989` found it.

**The cause.** Probes and path checks use only the priority class, and a suspended path outranks a drained one.

**The fix.** The [path search](f17-a-clean-path-unused.md) tries drained paths too. `Silence` notices a path that returns no scouts while others deliver, and the host reports it to the controller.

**The tests** are `test_a_stuck_data_queue_is_avoided_and_named` and `SurvivingPath.IsUsedThoughLabelledFailedIfTheOtherDropsTheDataClass`.

**What it does not do.** There is no verdict on the link, so each sender finds out by itself, and the operator is told the path and not which of its two links is at fault.
Only a stream that is long enough to lose eight scouts names it, and only on a host's first lane. Probes in the data class were not tried: congestion would drop them, and get sound links failed.
`tests/open_bugs/stuck_data_queue_gets_no_verdict.py` shows that the verdict is missing.

**A second tester** ran the original script on processes after these mends. With kernel switches the sum completed, and `weft status` reported a failure.
