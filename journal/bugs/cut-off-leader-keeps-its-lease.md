# A leader that reached no host never gave way, if etcd granted long leases

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_cut_off_leader_keeps_its_lease.py`.

**The cause.** It resigned by waiting 4 s for a lease of 2 s to end. etcd had granted 8 s, so it renewed that lease.

**The mend.** It revokes the lease, and never renews one that it has given up.

**The cost.** None.

**The test.** `test_a_leader_that_hosts_pass_over_gives_way_however_long_its_lease`, in `tests/system/test_wrong_files.py`.
