# A live copy that was moved into place confirmed a file that it lacked

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `live_copy_moved_into_place_confirms_a_missing_file.py`. It breaks P41 and P330.

**How it showed.** Under load, 3 of 10 copies by `tar` that were put in place by `mv` answered *saved* for a file that they had missed.

**Cause.** A record counted as a copy only if both of its files were born after its receipt. A live copy can take one while the file is on its way, and the other later.

**Mend.** A receipt that is later than the copy's [latest mark](backup-without-times-confirms-a-missing-file.md) is checked, whenever its files were born. That also covers a copy onto a machine whose clock is behind. By reading, a copy in pieces has a later mark, and still depends on those births.

**Cost.** None beyond that of the marks.

**Test.** `test_a_copy_that_took_half_of_a_record_before_its_receipt_confirms_no_missed_file` in `tests/system/test_long_backups.py`. The reproducer passes.
