# An outage that never ended

> **Bugs of 9d21989: clients and departures.** An idle client counted its daemon's next outage from the last one.

**How it showed.** A tester of the core restarted a daemon whose client was idle. A later outage of 15 s then failed an operation with a timeout of 16, as "down for 16 s".

**The cause.** So that a daemon which keeps crashing puts off no timeout, an outage ends only when a daemon answers a ping. A client pinged only while an operation waited.

**The fix.** It pings after all that it repeats to a new daemon. That costs one message.

**The test** is `test_an_idle_client_asks_a_new_daemon_for_the_answer_that_ends_the_outage`.
