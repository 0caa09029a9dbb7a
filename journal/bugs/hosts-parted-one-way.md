# Barriers time out if two hosts are parted in one direction only

> **Bugs of 0.4.0.**

An outside test of planes found it on real processes. It breaks P98. Four links that failed one way left no path from host3 to host1, while host1 still reached host3. Barriers that began then timed out on three ranks of five. Later ones succeed, and so do all if the same cables fail both ways.

**Cause,** by reading. `Planes::rank` grades only the way out, so host1 sees no reason to ask for a [third host](small-call-outruns-the-news.md). host3 has only answers to send, and only a sender asks.

**The mend.** A sender whose opens go unanswered [asks for a third host](stale-verdict-stops-forwarding.md) even if every plane seems sound, and the answers return by it.

**What failed.** The first form still timed out on kernel switches. It counted the wait and the forwarder's life in measured round trips, which were anything from 0.06 ms up, and are not measured again while no data flows. Both now have bounds.

**The cost.** Such a barrier takes a quarter of its timeout, two seconds at most.

**The test** is `PartedHosts.PassBarriersIfPartedInOneDirectionOnly`.
