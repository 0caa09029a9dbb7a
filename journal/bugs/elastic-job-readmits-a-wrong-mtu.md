# An `ElasticJob` admitted a host with a wrong MTU again and again

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_elastic_job_readmits_a_wrong_mtu.py`. It stood still for nearly all of its time.

**Cause:** The lobby checked only a small echo from the leaf.

**Mend:** A process offers its ticket only once full packets get to the job's hosts and back, of which it tries up to eight. `weft_is_cut_off_from` asks that. One that is still left out before its first step stays away for ever longer.

**Cost:** Daemons of 0.4.0 do not answer that check, so upgrade the daemons before the Python package.

**Test:** `test_a_host_with_a_wrong_mtu_makes_no_offer` in `tests/python/test_lobby.py`.
