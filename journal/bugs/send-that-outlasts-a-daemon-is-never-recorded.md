# A send that failed because its own daemon was frozen or down was never recorded

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_send_that_outlasts_a_daemon_is_never_recorded.py`).

**Cause.** Whatever the library took back counted as known to the application.

**Mend.** Each send has an owner, noted in the client's memory: the library, the daemon, or the application once it has been told. A daemon records those that the library still owns when its client goes, which also covers a client that is killed with orders unsent. A library that stays connected reports what it takes back. And it logs any send that is unjournaled after 250 ms, or while no daemon runs, for the next daemon to find.

**Cost.** If a daemon restarts just then, its log has a `send_failed` line for a send that the library goes on to repeat. The record goes with the repeated order.

**Tests.** "stays" and "polls" in `test_send_fates.py`, and `test_sends_that_never_left_a_killed_client_are_listed`.
