# `exit()` beside a frozen daemon named no send, and a restart then lost it

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_exit_beside_a_frozen_daemon_says_nothing.py`).

**Cause.** The exit had its own test of what the daemon had been given, which counted an unread order.

**Mend.** It hands sends over by the same code as a flush, and so logs and names those that are not journaled.

**Cost.** An exit with unjournaled sends waits for up to a second.

**Test.** "exits" in `test_send_fates.py`.
