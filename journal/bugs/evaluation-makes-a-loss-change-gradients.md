# After an evaluation, a change of ranks rounded an `ElasticJob`'s summed gradients

> **Bugs of 0.4.0.**

**Found by** an outside test of [an earlier mend](new-wrapper-forgets-used-parameters.md), which caused it, with `evaluation_makes_a_loss_change_gradients.py`.

**How it showed.** With `find_unused_parameters` and one forward pass under `no_grad()`, a later death changed a tenth of the entries of a gradient that all ranks shared. The guide says that the old ranks' state does not change.

**Cause.** DDP's flag is the same after an evaluation as after `no_sync()`, and the job never forgets it. So equal gradients were divided and summed again.

**Mend.** The ranks compare each gradient's bits, and average only those that differ.

**Cost.** In a job that has evaluated or skipped a sum, with `find_unused_parameters`, a broadcast and a small all-reduce for each gradient at each change of ranks.

**Test.** `death_after_an_evaluation` in `tests/python/test_torch_survivors.py`, which fails without the mend.
