# An abandoned send replaced a newer, confirmed file that was still on its way when the receiver returned

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_late_send_replaces_a_file_on_its_way.py`). If the old file was the quicker, the newer was aborted instead.

**Cause.** The sender tested lateness once, as its turn arrived, and saw only files that had the name by then. It then held an ordinary turn.

**Mend.** The turn is marked as late, and journaled so at both ends. At the rename the receiver gives it only a name that was never taken, or was last taken by its own *series*: the sends of its host that were under way with it, and were called before it. The receiver also says with each turn whether another host is sending to the name. A late send then gives up at once, and so aborts nobody.

| question | choice | not chosen |
|---|---|---|
| where a note keeps the series | in 28 spare bits of the turn's serial, so notes and the archive keep their formats | a third format of note |
| a newer send that the receiver has not heard from since its restart | the receiver finds it by its partial file: see below | letting it replace the late one, though it may as well be older |
| the application sends a late transfer again | that is a new call, and not late | failing it once, which 0.4.0 did not |

A sibling is mended too: a late send followed another client's later call on the same host.

**Cost.** A turn is 8 bytes longer. A late send to a receiver of 0.4.0 fails, since that would ignore the mark.

**Tests.** `file_lateness_test.cc` crosses four kinds of stall with the newer file's progress and a restart. `test_send_fates.py` crosses five faults with seven ways for an application to go on, on real processes.

## After a restart of the receiver

A second outside test found that a receiver knew of other hosts' sends only from memory. If it restarted and heard the late send first, that took the name, and the newer one was aborted.
It now reads the records of its partial files before it issues its first turn, and calls a name contested while one of those may still take it (`InheritedRivals`).

A reading of the code found a sibling. A host's own request for a turn made the receiver forget the rival, though that turn might never be used. Now only a turn that is used does.

**Cost.** A restarted receiver's first turn waits for one read for each partial file. No packet or format changed.

**Tests.** The two `KeepsOutNoNewerOne` tests of `file_lateness_test.cc`, which fail without the mend.

**Not covered.** A newer send that had a turn and no partial file when the receiver restarted is unknown to it. If the late one lands first, the newer is refused with an error, and nothing is replaced. To know of it would take a sync for every turn.
