# Under `ElasticJob`, `new_group` waited out its timeout

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P254.

**How it showed.** With no fault, every rank blamed the others for not coming.

**Cause.** The ranks met through the default group's store, and `ElasticJob` gives each process its own.

**Mend.** In such a job a new group is a subset of the default one, which needs no store.

**Cost.** It shares the default group's connection.

**Reproducer and test.** The case `failure_in_another_group` of `tests/python/test_torch_survivors.py`.
