# A controller with an old or empty disk undid confirmed orders

> **Bugs of 9d21989: the controller and keys.** A controller with an old or empty disk erased a drain, confirmed one too soon, and put a cabling in force that nobody had applied.

**How it showed.** The hosts that held the config were out of reach, and one host with an empty disk answered. One more drain then erased the confirmed
ones, and was itself called safe. With an empty disk, a `cabling.toml` that had only been updated went to every host.

**The cause.** A set of drains was ordered by the version in which it last changed, and a new term's versions are above all that it has *heard of*.
Only known members had to confirm. The controller's own cabling was published as soon as it served.

**The fix.**

- Drains that change before every member has been heard are tentative: `drains_base` says what they build on, and any later drains beat them.
  The term's own orders are then applied again on top. Refusing such orders was the other way, but half a dead fabric could then not be drained.
- While the list of members is in doubt, every planned host must confirm.
- An empty store with an updated `cabling.toml` waits for a copy, or for every host. Making the file `new-fabric` overrides that.
- `apply` needs `--force` until every member has been heard, or most have shown a copy.

**Siblings, mended with it.** A restarted host took older drains from a peer, under a newer version. A version number from another term counted as a
confirmation. A `cabling.toml` with the number of the cabling in force, but other cables, replaced it at a mere restart. A standby kept its `new-fabric` for ever.

**A wrong guess.** I first kept the doubt about an old list of members in the term's memory alone. After a second restart the blank host's copy, which the stale
controller had fed it, then passed for evidence. The doubt is now published as `may_lack_members`.

**Tests.** `catching_up_test.cc`.

**What it cost.** One optional field in the config, which 0.2.0 ignores. If every copy is lost and a planned host never starts, orders take effect but name that
host as unconfirmed until it starts or leaves the plan. Speed was not measured.

**What is left.** An unconfirmed order gives way to a confirmed one that it had missed, if the controller restarts again before the two meet.

**A second reader** ran four fabrics that began on 0.2.0, with one to three controllers. Nodes were upgraded one at a time under a job, and then restarted on either release, some with empty disks.
After each of those 59 steps a drain or undrain was confirmed and seen on every host, and cablings and rotations were mixed in. All held, but a daemon that went back to 0.2.0 failed the job with an error, so the job was stopped for those steps. Hosts were never cut off, so tentative drains in a mixed fabric were only read:
0.2.0 drops `drains_base`, so the old bug remains until all hosts are upgraded. One new bug was mended: the look for a standby's `new-fabric` touched the fabric's directory at every renewal
of the lease, so by reading a shared disk that hung would stop every controller. Each save touched it too, as in 0.2.0, and that hang was seen. A controller now looks only until it knows the file to be gone (`test_etcd.py`).
