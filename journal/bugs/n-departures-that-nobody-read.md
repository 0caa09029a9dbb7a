# Departures that no daemon had read were forgotten

> **Bugs of 9d21989: clients and departures.** The library forgot departures that a frozen daemon had not read.

**How it showed.** A tester of the core destroyed 300 groups while the daemon was frozen, and then killed it. The peers of the first 44 waited out their whole timeout.

**Cause.** The library repeats its last 256 departures to a new daemon, and dropped older ones whenever it was connected, though they might be unread. The ledger does not help, since the process lives on.

**Fix.** It keeps one more for each message that the daemon has yet to read, which the count for [F24](n-many-groups-freeze-a-restart.md) tells. A join waits for the daemon, so the client's groups bound them.

**Test.** `test_a_restart_hears_of_departures_that_the_last_daemon_never_read`.

**Cost.** None, and no format changed. With a daemon of 0.3.1, which keeps no count, 256 are kept as before.
