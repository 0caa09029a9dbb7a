# `weft status` said nothing of a standby that could not take over

> **Bugs of 9d21989: the controller and keys.** `weft status` exited 0 with a standby that was dead or without etcd.

**How it showed.** A tester of the operator's tools killed the only standby, or kept it from etcd. `weft status` exited 0, and when the leader died nobody served.

**The cause.** Only a standby's key was looked at, and the empty answer of a dead one matched every key.

**The mend.** One that does not answer, or reports an error of its store, is a problem. **Test:** `test_a_standby_that_is_dead_or_without_etcd_is_named`.
**The cost:** `weft status` exits 1 on a machine that cannot reach a standby's port.
A second tester ran the first case again, and it held.
