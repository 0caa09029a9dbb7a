# Small sums time out if a wrong MTU parts two hosts

> **Bugs of 0.4.0.**

An outside test of planes found it on real processes. host0's port in one plane was dead, and host2's in the other dropped packets over 900 B. Every sum of 4 KB timed out on those two, and succeeded on the two hosts that reached both. If the port drops everything, all succeed. Two ports that drop only the data class do the same harm.

**Cause.** Such a port is labelled lossy and not silent, so `Planes::seems_cut_off` is false and no plan changes. Opens are small and get answers, so no [third host](small-call-outruns-the-news.md) is asked to forward.

**The mend.** Data that does not arrive, although opens are answered, [gets a third host](stale-verdict-stops-forwarding.md) as unanswered opens do. On real processes those sums now take 0.24 s at most.

**The cost.** No plan changes, so each call in which the two meet waits 16 round trips, and is then forwarded. That is [limited to small calls](forwarding-makes-a-call-crawl.md).

**The test** is `ThirdHost.ForwardsIfTheLastCommonPlanePassesOnlySmallPackets`, whose cases timed out before.
