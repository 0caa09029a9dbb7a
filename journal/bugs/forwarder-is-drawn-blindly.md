# A small call can time out if few hosts reach both of two that have parted

> **Bugs of 0.4.0.**

An outside test of planes found it on real processes. Of 16 hosts, 14 lacked one plane, and another then lost the other. With a timeout of 2 s, the barrier under way timed out on some ranks in 4 of 16 partings. With seven hosts that could forward, it never did.

**Cause.** `Operation::ask_for_forwarding` draws the [third host](small-call-outruns-the-news.md) anew for each open, among all that this host reaches, and remembers neither failures nor successes. Opens back off to a part of the timeout, so a longer one buys few more draws.

**The mend.** Hosts are tried in turn, and each open tries one more for every 16 round trips of waiting: up to 64 if the peer seems cut off, and 8 if some plane to it is out. The host that brings an answer is kept.

**What failed.** That left one of 12 simulated partings. The peer's port was dead with no verdict, so each leg to or from it was lost every second time, unnoticed.
So the first leg now keeps to the plane that last delivered, and a control packet's second leg takes every plane that ranks best.

**The cost.** More control packets, while a stream is held up.

**The test** is `ThirdHost.IsFoundThoughOnlyOneOfManyReachesBoth`, whose case timed out before.
