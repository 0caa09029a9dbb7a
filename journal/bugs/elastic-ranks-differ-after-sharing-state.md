# Under `ElasticJob`, rank 0's weights parted from the others' once the state was shared

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_elastic_ranks_differ_after_sharing_state.py`. It took a bfloat16 model with float32 optimizer state, or a module with a `_version`.

**Cause:** All ranks but 0 loaded the state, old ones too. Loading casts an optimizer's tensors, and the state had lost its `_metadata`.

**Mend:** Only ranks that are behind load it, so old ranks also keep what is their own, such as a loader's place. The state is pickled whole, but for its plain tensors. Tensors get their types back after loading, and a model or optimizer that still differs raises `MismatchError`.

**Cost:** Nothing measurable.

**Test:** `test_the_ranks_of_an_elastic_job_keep_equal_states` in `tests/python/test_torch_survivors.py`.
