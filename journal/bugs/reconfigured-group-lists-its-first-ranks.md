# Under `ElasticJob`, a mesh of the default group summed nothing

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P255.

**How it showed.** With three founders, `get_process_group_ranks` gave `[0]`. A partial DTensor of ones on that mesh came to 1 on rank 0, and to nothing on the others, with no error.

**Cause.** PyTorch lists a group's ranks once, when it is made. Neither `_reconfigure`, a vote nor an admission renewed the list.

**Mend.** `Backend::replace_group`, through which all of those pass, renews the default group's list. A mesh that was made earlier still has the old ranks.

**Cost.** None.

**Reproducer and test.** The case `failure_that_a_callback_hides` of `tests/python/test_torch_survivors.py` makes a mesh in each step.
