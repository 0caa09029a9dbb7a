# The first newcomer ended an `ElasticJob` with sparse optimizer state

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_newcomer_kills_a_job_with_sparse_state.py`. Each rank 0 in turn raised.

**Cause:** Every tensor of the state was given to `broadcast`.

**Mend:** Tensors that are not plain are pickled.

**Cost:** Nothing measurable.

**Test:** `test_the_ranks_of_an_elastic_job_keep_equal_states` in `tests/python/test_torch_survivors.py`.
