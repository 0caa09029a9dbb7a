# An `ElasticJob` committed a step with no gradients

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `kept_step_has_no_gradients.py`. It breaks P243 and P260.

**How it showed.** `commit()` found no majority, and the script went round a loop that begins with `zero_grad()`. The step stood, and the next `commit()` said yes with gradients of `None`.

**Cause.** The gradients of that step were copied only by the next `attempt()`, after the script had run.

**Mend.** They are copied as the vote first fails.

**Cost.** That copy is held during the outage, and is needless if the step does not stand.

**Test.** `all_commits_in_doubt` in `tests/python/test_torch_survivors.py` now clears the gradients after the error, and fails without the mend.
