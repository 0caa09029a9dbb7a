# An `ElasticJob` never began if a founder died before the last one arrived

> **Bugs of 0.4.0.**

**Found by:** an outside test of going on without lost hosts, by reading the code.

**Cause:** The first `size` arrivals were the founders, dead or alive.

**Mend:** Each arrival has all who wait give their handles anew, and the first `size` to do so found the job.

**Test:** `test_a_founder_that_has_died_is_replaced` in `tests/python/test_lobby.py`.

## A founder that died after it had been chosen

**How it showed.** The others' constructors raised `PeerLostError`, or waited out the job's whole timeout if it had yet to join its group.

**Cause.** The founders' first barrier was the one call of the job whose failure led to no vote.

**Mend.** It now leads to one. It waits for a founder that never joins only as long as the barrier after an admission does: `WEFT_UNREACHABLE_TIMEOUT`.

The vote has the same limit, since a host waits in it for a rank of its own that never came (`repro_dead_founder_beside_a_live_one_costs_a_timeout.py`, of an outside test).

**Cost.** A founder that stalls for those 30 s just then is left out, and is admitted again. Founders that are left without a majority now wait for one, as after any later loss.

**Reproducer and tests.** `founder_that_never_joins` and `founder_that_dies_in_the_first_barrier`, in `tests/python/test_torch_survivors.py`. Both fail without the mend.
