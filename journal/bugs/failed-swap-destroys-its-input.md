# A swap in place that failed left both inputs as mixtures

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_failed_swap_destroys_its_input.py`). It took ordinary arrays of 512 KiB or more.

**Cause.** The queues forgot an input once it was copied, so a later call wrote over it slice by slice.

**Mend.** They remember it until its call ends. A call whose output shares a byte with it writes nothing before it has succeeded, not even the own part of an all-to-all.

**Cost.** That output is copied after the transfer, and no longer beside it.

**Test.** `test_a_swap_that_fails_leaves_its_input` in `tests/system/test_api_overlaps.py`, and the soak's "inputs are intact", which checks all memory after every failure.
