# `ElasticJob` committed a step whose all-reduce had failed, and the replicas differed for good

**Found by** an outside test of PyTorch. It breaks P260.

**How it showed.** A rank died under a DDP hook of the form `all_reduce(...).get_future().then(lambda _: t / size)`. Each survivor applied its own gradient.

**Cause.** An attempt counted as holding its gradients if its block raised nothing. But a callback can drop an error, as can a block that never waits, or that catches it.

**Mend.** An attempt ends by waiting for the group's callbacks and collectives, and asks the backend whether the group is sound.

**Cost.** One question to the daemon in each step.

**Reproducer and test.** The cases `failure_that_a_callback_hides` and `failure_that_nobody_waits_for` of `tests/python/test_torch_survivors.py`. It fails without the mend.
