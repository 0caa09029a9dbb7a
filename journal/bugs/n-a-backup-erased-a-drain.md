# A backup erased a confirmed drain

> **Bugs of 9d21989: the controller and keys.** The drains and undrains of two histories are merged.

**How it showed.** The controller and one host were restored from a backup that was older than the other hosts' joining, while those were paused. A second drain was confirmed without them, and erased the first when they woke. A tester of the operator's tools found it in 0.3.0.

**The cause.** The controller believed its list of members once any host showed a copy, even one as old as its own.

**The fix.** A copy that knows a further member, yet has older drains, shows that the histories have parted, so the drains of both are kept. A host refuses a config that has forgotten it, so that the controller gets to see its copy.

**Test.** `test_a_drain_outlives_a_backup_from_before_its_holders_joined`.

**The cost.** An undrain from the other history can be undone, which is the safe side.

**What cannot be mended.** The second drain is still confirmed without the silent hosts, since nothing that answers can tell them from hosts that have never joined. Waiting for most of the plan was considered.
It only moves the limit, and in a hall that is less than half built no order would be confirmed after a restart of the controller.

**A second tester** found two ways in which one of the drains is still erased, as in 0.3.0 (W20). If a cabling is applied before the hosts wake, their copies give no members, and so no sign of another history.
If the lost history has the higher epoch and the controller restarts once more, their drains replace its own. Merging in either case was considered and not built: the first looks like a host that returns to the plan with its old disk,
and the second like a controller that was restored alone, so confirmed undrains would be undone by a single fault. A config would have to name its history.

## The config names its history

**The fix.** Drains are now an observed-remove set ([control.md](../../docs/control.md#how-drains-are-merged)): each has the stamp of its order, the config has a version vector by term,
and only a copy that has seen a stamp lifts its drain. Undrains are kept as well, which the first fix undid. A host refuses a config that has missed one of its orders, from a peer too.

**A sibling.** A late copy's drains were taken by number, although its cabling might number the switches differently. The controller now fetches that copy's plan.

**Tests.** `parted_histories_test.cc`, of whose 37 cases 29 fail on 0.3.1. One test mixes old disks with copies that have lost their history, as in a rolling upgrade.
By hand, 40 orders held on real processes that were restarted on either release between them, some with empty disks.

**The cost.** A new field in the config, which 0.3.1 drops: 3 bytes for each drain and about 11 for each of at most 16 terms. At 2,048 hosts a config with over about 125 drains needs two IP fragments.
Draining what is drained already now publishes a version. Until all nodes are upgraded and the controller has published once more, the old rules hold for copies without a history.

**Designs that were dropped.** A version for each drain, the higher winning, fails as the whole set's did: the two histories' versions are unrelated. A vector without stamps shows that histories have parted,
but can then only keep the drains of both, which undoes undrains. Stamps cannot stay with a drain that is renumbered, since a later copy would seem to have lifted it. So that counts as a new order, and outlives an undrain of the other history.

**Another tester** ran random orders, restores, failed saves and changes of release in simulation, and found two things that 0.3.1 did right. Both showed on real processes, and are mended (`DrainHistoryTest`).
The first fix was kept only for copies without a history, but an upgraded copy has one that says nothing of its older drains, so these were lost. It now covers every drain that only versions would lift.
And a history that began from a tentative copy of 0.3.1 never counted that copy's orders as seen, so a backup of one undid a confirmed undrain. Its floor now rises once every member has been heard.

## Still open

If `cabling.toml` is restored too, each history can confirm a cabling that the other lacks (see [the later mend](../w20-no-cabling-without-every-host.md)). That cannot be prevented, short of waiting for every host of the plan, built or not.
The restored nodes hold the very bytes that they held when the other hosts had never started, and hear the same silence. In that fabric the apply must be confirmed, so it is in this one. And a backup can be older than those hosts' place in the plan.
Nor can it be repaired: two cablings may give one number to two hosts, and a merged one would match no operator's file.

So it is reported. A copy with the version in force and another plan, or with a version that this term should have applied and did not, makes `weft status` say that a cabling was lost
(`PartedCablingsTest`). That is a warning and no fix. It is kept in memory, and a controller that restarts before the late hosts answer sees only rivals of the same version.
