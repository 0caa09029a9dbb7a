# The copy of a stopped daemon doubts some sends that it has confirmed

> **Bugs of 0.4.0.**

[One rule](../one-rule-for-restored-copies.md) has since replaced these proofs.

**Found by** an outside test of [the proofs of restored receipts](live-backup-confirms-a-missing-file.md). Each case is a price of mending a wrong answer, and gives an explicit error.

| case | reproducer | state |
|---|---|---|
| Under `tar`, receipts of 0.4.0 that share a second were taken in the order of their listing. | `repro_stopped_copy_doubts_overwritten_versions.py` | Mended: equal times prove no order. Only that reproducer shows it, since it needs 0.4.0. |
| A consumer has put back the version before, of the same size and under ten minutes older. That looks like a file that `rsync` has skipped. | the same, and `tests/open_bugs/copy_doubts_a_version_that_was_rolled_back.py` | **Open**, and no mend was tried. |
| Files that were consumed in their folder's last second under 0.3 or 0.4.0, which leave no mark of a stop. | `repro_stopped_copy_of_04_doubts_its_last_second.py` | **Open**, and no mend was tried. An upgrade in place doubts nothing. |
