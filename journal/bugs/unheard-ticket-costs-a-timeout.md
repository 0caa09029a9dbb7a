# Two kinds of death still cost a group its whole timeout

> **Bugs of 0.4.0.**

**Found by** a reading of the code, with `unheard_ticket_costs_a_timeout.py`, now a test. One was of a newcomer that drew its ticket and went while its daemon was down. The other was of a rank that went around a restart, while another process of its host stayed paused.

**Cause.** No daemon had heard of the first. For the second, the daemon did not know whose an earlier incarnation was, and so waited until every client had come back or gone.

**Mend.** A ticket now names a byte of the presence file that its client has locked, with a check that only a daemon with the same file can pass. So the daemon needs no record to find it gone. That also covers the tickets beyond a client's 64th.
An incarnation's row names its client, and the daemon waits for that client alone.

**Cost.** A lock for every 256 tickets. The tickets of one host have 31 random bits that tell its clients apart, where they had 62. A client that cannot open the presence file is still found only by the timeout.

**Tests.** `test_a_ticket_that_no_daemon_has_heard_of_is_missed_only_once_its_holder_has_gone` and `test_a_paused_rank_hides_no_other_after_a_restart`. Both fail without the mend, and both show that one who is only late is waited for.
*A death costs no timeout*, in `soak --elastic`, no longer excuses a newcomer that is killed.
