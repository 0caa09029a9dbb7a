# A daemon could die as it started, on a record that a power cut had torn

> **Bugs of 0.4.0.**

A reading of the daemon found it. It was not seen on real processes.

**Cause.** A group's failure is kept in several rows, which are not synced. The first row of a long version and the rest of a short one named more hosts than they held.

**Mend.** Only pieces that give the same size are joined.

**Cost.** None. A torn record is dropped, as a missing one always was.

**Test.** `DoesNotJoinPiecesOfTwoVersionsOfAFailure` in `tests/unit/daemon/membership_table_test.cc`.
