# Some cables of an idle leaf were never checked, and a drain counted on a dead one

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. `weft status` called a dead link well, and `weft drain` called the last working spine safe to work on.

**The cause.** Each host checked only the uplinks that its number chose. Those of a host that was removed, not yet built or down had nobody. In a fabric of one rack there are no uplinks, and not even the host's own cable was checked.

**The mend.** Shares go by a host's position among the leaf's members. Each second a host also checks one more uplink, taking all in turn. Without uplinks it checks its own cable.

**The cost.** Nine more probes a second in each plane. A lone survivor on a leaf needs a second for each uplink.

**The tests** are `IdleLeaf.*`.
