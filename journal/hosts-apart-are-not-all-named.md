# On three planes, all-reduces timed out although some hosts reached all others

**Found by** an outside test of the collectives, `repro_hosts_apart_are_not_all_named.py`.

**The cause.** A host sees only the planes that it has, and so only some of the pairs that are apart. One host's relief won, and a guest that knew better could not say so.

**The mend.** A host that takes over a greater relief first adds the hosts that it knows to be apart. Each knows whom it cannot reach itself, so the last relief names them all.
That is safe: the host has given nothing to the new plan, so nobody can have finished it.
If this leaves no host at the full rate, the fastest that reaches all counts as sound.

**A second cause** showed among 700 drawn patterns of dead cables. A relay that had lost the plane itself kept the news of a port from its whole rack. It now passes it on, unless all its neighbours have lost the plane too.

**The cost.** A call on such a fabric may change its plan several times as it begins. A host of 0.4.0 follows the result, but adds nothing.

**The tests** are `PartedHosts.ByEveryStateOfTheirPorts` and `HostsWithNoCommonPlane.*`.

**Still open.** If no host reaches all the others, there is no plan, even where each pair has a third host between them.
And news changes planes only at its source. Two racks that are left with different spines in their only common plane may never learn it, and a call then times out.

**Still open.** After this mend the reproducer fired once more, on a crowded machine, in its all-reduce of no elements. That was not traced.
