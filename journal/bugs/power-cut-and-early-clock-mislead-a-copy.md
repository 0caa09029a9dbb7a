# A power cut and an early clock made a later copy confirm a file that it lacked

> **Bugs of 0.4.1.** It was found by reading, in the [rule for copies](../one-rule-for-restored-copies.md) that was to replace that release's.

**Cause.** A copy orders receipts by their times. The latest is kept in a file so that a clock that is set back cannot reverse them, but that file was never synced. After a power cut that lost its last writes, an early clock gave a new receipt a time before the old ones.

| mend | why, or why not |
|---|---|
| Sync the time with each record | It is one more sync for each file, and a cut in mid-sync can keep the record and lose the time |
| Read all receipts at each start | A start would take as long as the archive is large |
| **Count, and skip ahead at each start** | Chosen. A receipt's time is one nanosecond after the last, and a start adds a second, which is more than a cut can have lost. Only a daemon's first time is synced, together with its first record |

An inventory syncs the time that it goes by, and the check of a copy does so before it marks the directory as an original.

**Test.** The cases with a power cut of `test_a_clock_that_is_set_back_confirms_no_missed_file` both answered *saved* before the mend. They put back an earlier content of that file, so no real cut has tested the syncs.
