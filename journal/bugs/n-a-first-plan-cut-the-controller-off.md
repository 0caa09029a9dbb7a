# A first cabling plan cut the controller off

> **Bugs of 9d21989: the controller and keys.** A first cabling plan gave running hosts a port on which they did not listen.

**How it showed.** A fabric on real switches that was made as a full grid was given a plan. No host confirmed it, and `weft status` then found no node. Jobs ran on.

**The cause.** A host of the cluster file listens on the port that the file gives it, usually 17001. A host of a plan listens on 17101. The controller took the plan's
ports at once, and a daemon takes its own only when it starts. A controller or a host that restarted between `update` and `apply` was cut off in the same way.

**The fix.** While a host's address is the one that the cluster file lists for it, messages go to both ports, and both are accepted as its own. A node that has no plan yet
adds the plan's port for a host from which a sealed message has come by it. Keeping the old port for ever would have been simpler, but a fabric whose daemons of 0.2.0 had
been restarted onto the new port could then not have been upgraded one node at a time.

**Tests.** `test_first_plan.py`. The outside check's `first_plan` now gets its confirmation, and all hosts answer. On a saturated machine it still failed in both of two runs,
because `weft status` called the hosts slow, and so exited with 1.

**What it cost.** In such a fabric each control message to a host is sent twice, until the hosts are taken out of `cluster.toml`, which is safe once all have restarted with the plan.
No format changed. The time was not measured.

**What is left.** A controller of 0.2.0 still has the bug. By reading, a controller that a hand-written `nodes` lists after a host of its machine also changes its port with the first plan.
