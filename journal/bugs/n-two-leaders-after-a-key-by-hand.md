# Two leaders after a key was replaced by hand

> **Bugs of 9d21989: the controller and keys.** A controller follows the fabric to its new name in etcd.

**How it showed.** After the documented recovery of a lost key file, the next controller that restarted led beside the leader for good. A tester of the operator's tools found it in 0.3.0.

**The cause.** The fabric's name in etcd follows from its first key, and a controller worked it out only at its start. One that had started with a wrong key had the same fault.

**The fix.** A controller opens its store again when that secret changes, and catches up from the hosts. Refusing such a file was rejected, since the right file may follow a wrong one.

**Test.** `test_a_key_that_is_replaced_by_hand_leaves_one_leader`.

**The cost.** One takeover. Emulated switches still need a restart, which the recipe now says.
