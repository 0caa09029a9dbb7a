# A step returned the sum of the one that had failed before it

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_step_returns_the_last_steps_sum.py`. 1000 and 1 gave 2.

**Cause:** Kept results were matched to the next step by their sizes alone.

**Mend:** They carry a digest of their calls and inputs. If the step has counted, any other step is refused, and the results stay for the right one. `admit` and `shrink` are refused while a step is in doubt.

**Cost:** One pass over the inputs, only after an error. A program must keep its inputs for the repeat, if it cannot compute the same bits again.

**Test:** `test_a_step_that_has_counted_gives_its_results_to_no_other` in `tests/system/test_steps_in_doubt.py`.
