# A call ignored its unreachable timeout behind an earlier call that had none

> **Bugs of 0.4.0.**

**Found** by an outside test that checked a record of calls against the promises: `repro_unreachable_timeout_ignored_behind_a_call.py`. With a limit of 2 s it still waited after 20 s.

**Cause.** The first operation of a queue watches for all, and knew only its own limit.

**Mend.** The library lowers the limit in the slots of all the calls that a later one waits for, in its queue or in another. `QueueWatch` reads it at each look. A group fails as a whole, so the earlier calls lose nothing.

**Cost.** None.

**Test.** `test_the_limit_holds_behind_a_call_that_has_none`.
