# A host that was paused as a whole woke, and its old checkpoint replaced a newer one

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_paused_host_wakes_and_replaces_newer.py`).

**Cause.** Library and daemon each leave their own pauses out of timeouts, and so neither counted this one.

**Mend and cost.** [The deadline for a turn](flushed-send-wakes-and-replaces-newer.md) counts pauses, even while the source is being read. A pause that the machine's monotonic clock does not show is still not counted.

**Tests.** "is-paused" in `test_send_fates.py`, and `StalledFile` in `file_lateness_test.cc`.
