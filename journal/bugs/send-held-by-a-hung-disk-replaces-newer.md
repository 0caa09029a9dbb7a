# A send that had waited for its own hung disk replaced a newer file

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_send_held_by_a_hung_disk_replaces_newer.py`).

**Cause.** Lateness was settled as the order arrived, and `JournalLoader` could then hold it for any time.

**Mend.** [The deadline for a turn](flushed-send-wakes-and-replaces-newer.md) runs there too. It costs nothing more.

**Test.** `StalledFile` in `file_lateness_test.cc`.
