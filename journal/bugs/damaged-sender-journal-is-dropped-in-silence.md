# A sender's journal with one bad byte was erased without a word

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_damaged_sender_journal_is_dropped_in_silence.py`).

**Cause.** Whatever could not be read counted as absent: a journal, their folder, or the table of failures.

**Mend.** Each of those is now recorded as a failure. A journal's file name gives its identity, so `weft send --ask` shows it. The table is written to both of its files, so damage to one loses nothing.

**Cost.** A second sync for each change of the table.

**Tests.** `UnawaitedFile.IsRecordedAndLoggedIfItsJournalIsDamaged`, and the one after it.
