# A receive from any rank waited for ever for a host that had rebooted, or if it asked rarely

> **Bugs of 0.4.0.**

An outside test of the clients' record found both. A rebooted host answered, which passed for a sender. And a pause of over 2 s began the count of silence again.

**Mend.** The rank that is asked after is also searched for, as by an operation. A long pause counts as 2 s, once the next question has gone unanswered too. It costs one more small packet for each question.

**Test.** `tests/system/test_any_sender.py`.

**Still open, and not tried.** Both counts lie in the daemon's memory, so its restarts begin them again. They belong in the rank's record.
