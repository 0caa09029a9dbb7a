# The first daemon in a live copy undid a rename that had finished

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `restore_undoes_a_finished_rename.py`. It breaks P41 and P330.

**How it showed.** A backup read `transfers/` during a rename. After the restore, the confirmed file left its name, and the one before it came back.

**Cause.** The daemon believed [the rename's note](a-changed-partial-file-takes-the-name.md). In a copy all inodes and times of change are new, so a sound file looked like one that was changed before its rename.

**Mend.** The note holds the inode and the time of birth of its folder. In another folder it is only cleared.

**Cost.** One more system call for a delivery. If root changes a partial file just before its rename, the daemon dies just then, and its directory is copied before the next start, the changed file keeps the name. It is not called saved.

**Test.** `GuardedRenameTest.UndoesNothingForANoteThatCameWithACopy`. The reproducer passes.
