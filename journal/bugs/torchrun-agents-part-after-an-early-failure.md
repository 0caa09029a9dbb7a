# A worker that failed before `init_process_group` cost torchrun all its restarts

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P263.

**How it showed.** With no `WEFT_SOCKET` in the agents' environment, one node's worker died early. In each later round its workers got the first store's port, and rank 0's got a new one.

**Cause.** An agent that knows that its job uses Weft reads the store's address anew in each round. On rank 0 that also started a new store, of which an agent that did not know never heard.

**Mend.** An agent starts a new store only if its last workers formed their group, since all agents then know. The first mend always kept the store, as PyTorch does. A second outside test showed that a Gloo group in the same job then read its predecessors' keys.

**Cost.** None.

**Reproducer and test.** `test_torchrun_restarts_a_worker_that_failed_before_joining`, in `tests/python/test_torch_survivors.py`. It fails without the mend.
