# Restarts began the unreachable timeout again for `weft_find_sender`, and for a peer that had rebooted

> **Bugs of 0.4.0.**

**Found by** a reading of the code, with `restarts_put_off_a_search_for_senders.py`, now a test. It breaks P117. Besides, `weft_group_has_left` never said yes of such a peer, and a subset that had made no call waited out its whole timeout for it.

**Cause.** Both waits were counted in the daemon's memory. `has_left` made no search. An answer of "unknown" counted only for a rank that had been a neighbour in this very group.

**Mend.** The ranks' records keep the latest 15 waits, and the next daemon counts on from them. Silence counts only while a daemon asks. The time between two answers of "unknown" counts whichever daemon was down, so the peer's restarts put nothing off either. A host that knows the rank now says so, which ends the wait.
"Unknown" counts for any rank whose incarnation the asker has. `has_left` searches too, and says yes after the shorter of the group's timeouts. It cannot say so at once, since a rank that is paused while its daemon loses its files looks the same.

**Cost.** One more small packet for each search. A wait is forgotten if no daemon adds to it for five minutes. A rank that has never met the peer, in any group, has no incarnation to search for, and waits as for one that is late.

**Test.** `test_restarts_put_off_no_unreachable_timeout`. All five cases fail without the mend.
