# On three planes, all-reduces timed out although some hosts reached all others

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives, `repro_hosts_apart_are_not_all_named.py`.

**The cause.** A host sees only the planes that it has, and so only some of the pairs that are apart. One host's relief won, and a guest that knew better could not say so.

**The mend.** A host that takes over a greater relief first adds the hosts that it knows to be apart. Each knows whom it cannot reach itself, so the last relief names them all.
That is safe: the host has given nothing to the new plan, so nobody can have finished it.
If this leaves no host at the full rate, the fastest that reaches all counts as sound.

**A second cause** showed among 700 drawn patterns of dead cables. A relay that had lost the plane itself kept the news of a port from its whole rack. It now passes it on, unless all its neighbours have lost the plane too.

**The cost.** A call on such a fabric may change its plan several times as it begins. A host of 0.4.0 follows the result, but adds nothing.

**The tests** are `PartedHosts.ByEveryStateOfTheirPorts` and `HostsWithNoCommonPlane.*`.

**Still open.** If no host reaches all the others, there is no plan, even where each pair has a third host between them.

## The empty all-reduce

The reproducer still fired in 4 of 12 runs on two cores, always in its call of no elements. We guessed at [a call that outruns the news](small-call-outruns-the-news.md), but the host that was stuck knew whom it could not reach.

**The cause.** Only opens told of a greater plan. In a barrier a guest gets an open from one host, its proxy. If the winning plan gave it a proxy that could not reach it, it never heard of that plan, and so could not amend it.

**The mend.** A host that gets a lesser open or a progress query, from a peer to which it has no stream, tells it of its plan by an open with stream id 0. The rules for yielding are those of any open.
And a proxy that still awaits a guest's token may revise the plan, since no host can have finished.

A second reading found that this lets no host pass early. A proxy's first token to anybody is the reduction of all its guests' tokens, and only saved bytes are passed on, also after a restart.
Every other host waits for that token, directly or through others. The streams that count are the guests' and the local ones that reduce them, none of which a later round shares.
Only relieved barriers and empty all-reduces have this ground, so no sum depends on it.

**The cost.** That packet, which 0.4.0 counts as rejected. A guest whose opens were all answered earlier hears only at its first progress query.

**The test** is `PartedHosts.PassBarriersWhileOnlySomeHaveTheNews`.

## Racks that are left with different spines

**Found** among the drawn patterns above. Two hosts' only common plane had no spine for both, and a call timed out six seconds later.

**The cause.** News changed planes only at its source. A third host heard from both, but by two different planes, and passed nothing on.

**The mend.** Of two hosts that are apart, one lacks a port or half of a leaf's uplinks. With each timed comparison of tables, such a host also asks a random host about that plane, by another plane.

**The cost.** One small notice a second for each plane, on those hosts. It has a new purpose, which 0.4.0 drops.

**The test** is `HostsWithNoCommonPlane.LearnThatFromAThirdHostByTwoOtherPlanes`.
