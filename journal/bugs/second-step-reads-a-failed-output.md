# A later step succeeds on the stale output of a call that had failed

> **Bugs of 0.4.0.**

**Found by** an outside test of [the mend for the next step](step-reads-a-failed-output.md). It breaks P111, and is mended by [one rule for all spoilt outputs](../spoilt-outputs.md).

**How it showed.** Ranks started a plain all-reduce into `y`, which failed since one had left. Without waiting for it, they made a step on `x` and then one on `y`. The second gave the sum of what `y` had held before. Only the plain call's own wait gives an error.

**Cause.** A step watches the calls of the group in which it begins. The first step has replaced that group, and the failed call belongs to the one before.

**Test.** `tests/system/test_spoilt_outputs.py`.
