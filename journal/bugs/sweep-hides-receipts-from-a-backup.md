# A live backup during the hourly sweep lost receipts that were days old

> **Bugs of 0.4.0.**

**Found by** an outside test of backups, with `repro_live_backup_loses_old_receipts.py`. It breaks P330.

**How it showed.** After the restore, 411 of 1,500 old sends were unknown, and their retries put old bytes over newer files.

**Cause.** One sweep both archived a record and removed it. `rsync` read the archive before, and the records after. Notes of turns moved the same way.

**Mend.** A sweep removes only what an earlier sweep has archived, and only once it is two days old. So both copies exist for a day, which is as long as a backup may take.

**Cost.** Records and notes stay for two days, and a tenant's cancellations count against its share for as long. In the second day, each sweep reads the archive once for each.

**What that mend broke.** A question in the second day rewrote the archive's entry, and so failed on a disk that had gone read-only (`repro_read_only_disk_hides_yesterdays_outcomes.py`, of an outside test). The record now answers while it is there: `FileEnding.AQuestionAboutARecordThatIsInTheArchiveTooWritesNothing`.

**What is left.** A tenant's records stop counting against its share up to a day before they go. After an outage of over a day, what the first sweep archives is already that old, and goes in the next: an hour later, or 10 s after a restart.

**Test.** `FileEnding.RecordsAndNotesOutlastTheSweepThatArchivesThem`, which failed while one sweep could still do both. Tests that want an archive alone now run two sweeps, and the soak ages records by 49 hours for 25.
