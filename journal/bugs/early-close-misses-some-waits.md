# An early `close()` stalled those who waited with a long limit, or through another thread

> **Bugs of 0.4.0.**

**Found by** an outside test of [an earlier mend](early-close-cuts-an-attempt-short.md), which caused it, with `early_close_misses_some_waits.py`. It breaks P241.

**How it showed.** The others stayed in `irecv().wait(limit)`, with a limit above the job's timeout. Or their attempt waited for a thread's barrier in a new subgroup.

**Cause.** Such a limit holds the message's timeout, and a message whose timeout was held passed for one that was only posted. Subgroups were searched for waits only if the attempt's own thread had called on them.

**Mend.** A message counts while any thread waits for it. Subgroups that were made since the last step are searched too. A closer has shut the older ones, so calls there fail by themselves.

**Cost.** Each commit lists the subgroups once more.

**What is left.** The same test showed an older stall, which is **open**: a closer that has made an attempt of its own since the last step does not make way until the others have begun more attempts than it has.
A wait in an attempt that it has begun may be for a message that is on its way, and nothing tells the two apart. To count those would cut short attempts that can finish.

**Tests.** `chain_of_receives_with_a_long_limit` and `new_subgroup_of_another_thread` in `tests/python/test_torch_early_close.py`, which hang without the mend. `closer_that_has_made_an_attempt_of_its_own` is expected to fail.
