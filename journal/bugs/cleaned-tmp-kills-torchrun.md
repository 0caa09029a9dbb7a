# A cleaner of old temporary files made torchrun's agent crash at its next restart

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P262.

**How it showed.** `FileNotFoundError` in the agent, even in a job that did not use Weft.

**Cause.** The agent read its two notes from the workers by name, and nothing touches them while a job runs.

**Mend.** It reads them through their descriptors, and makes new ones for each round.

**Cost.** None.

**Reproducer and test.** `test_torchrun_restarts_a_worker_that_failed_before_joining`, in `tests/python/test_torch_survivors.py`, removes both. It fails without the mend.
