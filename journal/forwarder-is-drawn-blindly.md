# A small call can time out if few hosts reach both of two that have parted

**Open.** An outside test of planes found it on real processes. Of 16 hosts, 14 lacked one plane, and another then lost the other. With a timeout of 2 s, the barrier under way timed out on some ranks in 4 of 16 partings. With seven hosts that could forward, it never did.

**Cause.** `Operation::ask_for_forwarding` draws the [third host](small-call-outruns-the-news.md) anew for each open, among all that this host reaches, and remembers neither failures nor successes. Opens back off to a part of the timeout, so a longer one buys few more draws.

**No mend has been tried.** It could try all hosts in turn, or several at once.

**Test.** `tests/open_bugs/forwarder_is_drawn_blindly.py` is expected to fail.
