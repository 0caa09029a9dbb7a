# A small call times out if a host's port heals just as its other one dies

**Open.** An outside test of planes found it on real processes. The ports of host2 and host3 in one plane were dead. host3's healed, and its other port died within 0.1 s. Barriers under way timed out on three of four ranks, although two hosts reached all. With 3 s between the two events they succeed, and so do later calls.

**Cause.** host2 cannot see the plane that it lacks, and has not heard of the healing. So it holds host3 to have lost every port, and `Operation::ask_for_forwarding` asks no [third host](small-call-outruns-the-news.md).

**No mend has been tried.** A verdict on a plane that this host lacks should not keep it from trying.

**Test.** `tests/open_bugs/stale_verdict_stops_forwarding.py` is expected to fail.
