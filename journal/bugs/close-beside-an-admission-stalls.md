# A `close()` just as a newcomer was admitted stalled an `ElasticJob` for its timeout

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_close_beside_an_admission_costs_a_timeout.py`. It breaks P241.

**Cause.** The last commit had spread an offer, so the others voted on it. A vote neither meets nor fails the all-reduce of `close()`.

**Mend.** A rank that closes with offers takes part in that vote first.

**Cost.** One vote.

**Test.** The case `close_beside_an_admission` of `tests/python/test_torch_survivors.py`. It hangs without the mend.
