# `ElasticJob` committed a step whose all-reduce had failed, and the replicas differed for good

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P260.

**How it showed.** A rank died under a DDP hook of the form `all_reduce(...).get_future().then(lambda _: t / size)`. Each survivor applied its own gradient.

**Cause.** An attempt counted as holding its gradients if its block raised nothing. But a callback can drop an error, as can a block that never waits, or that catches it.

**Mend.** The backend records the collectives that any group starts during an attempt, which ends by waiting for them. The first mend asked only the default group, and a second outside test committed a failed sum of another. Its question to the daemon also ignored Ctrl-C, and is gone.

**Cost.** No collective that begins in an attempt can outlast it.

**Reproducer and test.** The cases `failure_that_a_callback_hides` and `failure_that_nobody_waits_for` of `tests/python/test_torch_survivors.py`. It fails without the mend.
