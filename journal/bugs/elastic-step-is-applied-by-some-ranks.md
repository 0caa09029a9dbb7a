# Under `ElasticJob`, only some ranks applied a step whose `commit()` had found no majority

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_elastic_step_is_applied_by_some_ranks.py`. The script went round its loop again after the error.

**Cause:** The next `attempt()` ended the vote, and ignored that the step stood.

**Mend:** Ranks compare their steps whenever the group changes, and those behind get the state of one that is furthest. If no survivor has applied the step, the next commit brings its gradients back. An admission that times out is asked for again. Gradients that a failed attempt has made are dropped, for scripts that clear them only after a step.

**Cost:** Nothing measurable.

**Test:** `test_the_ranks_of_an_elastic_job_keep_equal_states` in `tests/python/test_torch_survivors.py`.
