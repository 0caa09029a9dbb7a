# A poll that had returned made a short pause of the daemon fail the whole client

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the client found it, with `repro_finished_poll_fails_the_whole_client.py`. Its group had a short timeout, and had been destroyed.

**The cause.** The question that it left behind kept that timeout.

**The mend.** Such a question times out only if somebody asks again once its timeout has passed.

**The cost.** None.

**The test.** `test_a_question_that_was_left_behind_does_not_give_a_daemon_up`.
