# Small sums time out if a wrong MTU parts two hosts

**Open.** An outside test of planes found it on real processes. host0's port in one plane was dead, and host2's in the other dropped packets over 900 B. Every sum of 4 KB timed out on those two, and succeeded on the two hosts that reached both. If the port drops everything, all succeed. Two ports that drop only the data class do the same harm.

**Cause.** Such a port is labelled lossy and not silent, so `Planes::seems_cut_off` is false and no plan changes. Opens are small and get answers, so no [third host](small-call-outruns-the-news.md) is asked to forward.

**No mend has been tried.** Data that goes unacknowledged should count as unanswered opens do.

**Test.** `tests/open_bugs/wrong_mtu_parts_two_hosts.py` is expected to fail.
