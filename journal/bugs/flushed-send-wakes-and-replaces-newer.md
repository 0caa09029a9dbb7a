# A send that was left to a frozen daemon replaced a newer file if its connection stayed open

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_flushed_send_wakes_and_replaces_newer.py`).

**Cause.** Lateness counted only for sends whose clients had gone, and an order that was repeated to the next daemon began afresh.

**Mend.** One `TurnDeadline` goes with each send from its call to its turn, and the client's memory keeps it across daemons. It replaces three separate reckonings. Only progress puts it off, and that includes the progress of a line in which the send waits. [The receiver enforces it](late-send-replaces-a-file-on-its-way.md).

**Cost.** A send that somebody waits for can now fail with `WEFT_TIMED_OUT` after such a stall, if its name has been taken before.

**Test.** `test_send_fates.py::test_a_send_that_outlasts_its_timeout_is_listed_and_replaces_nothing`, with "flushes" and "lets-go".
