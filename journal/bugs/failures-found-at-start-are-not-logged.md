# Sends that a restart failed were never logged

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_failures_found_at_start_are_not_logged.py`).

**Cause.** The journals are read before the listener that logs is set.

**Mend.** A new listener hears of all that this incarnation has added. It costs nothing.

**Tests.** `UnawaitedFile.IsRecordedAndLoggedIfItsJournalIsDamaged`, and the check of the log in `test_send_fates.py`.
