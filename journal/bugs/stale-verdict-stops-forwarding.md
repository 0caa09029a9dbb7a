# A small call times out if a host's port heals just as its other one dies

> **Bugs of 0.4.0.**

An outside test of planes found it on real processes. The ports of host2 and host3 in one plane were dead. host3's healed, and its other port died within 0.1 s. Barriers under way timed out on three of four ranks, although two hosts reached all. With 3 s between the two events they succeed, and so do later calls.

**Cause.** host2 cannot see the plane that it lacks, and has not heard of the healing. So it holds host3 to have lost every port, and `Operation::ask_for_forwarding` asks no [third host](small-call-outruns-the-news.md).

**The mend** serves for four bugs, whose common cause was that verdicts decided *whether* to forward. They can be stale, [missing](forwarder-is-drawn-blindly.md), [too mild](wrong-mtu-parts-two-hosts.md) or [of the wrong direction](hosts-parted-one-way.md).
Now a stream that is held up always gets a third host, and verdicts only say how soon:

| what is known of the peer | the wait |
|---|---|
| every plane to it is lossy or dead, but it has a port | 16 round trips |
| some plane is out, or it seems to have no port | an eighth of the timeout, a second at most, but no less than 128 round trips |
| every plane is sound | twice that |

No wait is longer than half the timeout, or 128 configured round trips if that is more.

**The cost.** A peer that is dead or paused for that long now gets copies of control packets by way of third hosts. If it seems sound, data is copied only once it has answered and still gets none. Nothing changes on one plane, nor on the wire.

**What failed.** With half the timeout as the only bound, slow readers with a timeout of 65 round trips forwarded until they drowned in it (seed 1034 of `--combined`).

**The test** is `ThirdHost.ForwardsThoughAStaleVerdictSaysThatThePeerHasNoPort`, whose case timed out before.
