# A receiver with a read-only disk answered "cannot save the file" about a saved one

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_read_only_receiver_cannot_say_saved.py`).

**Cause.** A record was written and synced again before it was believed, in case its first sync had failed.

**Mend.** An outcome is copied to the record's second file only once the first is synced. So if both hold it, it is believed as it is, which also saves a sync. If a power cut took the copy, the answer is still an error.

**Test.** `FileEnding.ASavedFileIsFoundSavedThoughTheDiskSavesNothingMore`.
