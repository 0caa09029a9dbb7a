# A host behind a leaf with a wrong MTU was neither named nor given up

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_rack_behind_a_wrong_mtu_is_never_given_up.py`. It answered the small queries.

**Cause:** Data that did not arrive counted only beside a verdict on a host's own cable.

**Mend:** It also counts when every path to the host has a failed link.

**Cost:** Nothing measurable.

**Test:** `test_a_rack_behind_a_wrong_mtu_is_given_up` in `tests/system/test_absent_ranks.py`.
