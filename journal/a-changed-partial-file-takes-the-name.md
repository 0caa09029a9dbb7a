# A partial file that was changed just before its rename replaced the saved one

A reading of the code found it. The send got an error, but the wrong bytes kept the name, and the file that had been saved there was lost.

**Cause.** No system call tests a file and renames it at once. Afterwards, no stamp tells a change before the rename from a consumer's change after it, which must stay.

**Mend.** `GuardedRename` watches the file by inotify from before the test, and keeps a link to the file that it replaces. If the kernel reports a write or a removal ahead of the move, the old file is put back, and the new one is checked and sent again.

**Cost.** About seven more system calls for each file, and one inotify instance in a daemon that receives files.

**Test.** `test_a_change_at_the_rename_stays_only_if_it_came_after`. Its two changes before the rename fail without the mend.

**What is left.** The wrong bytes have the name until the next few calls, and keep it if the daemon dies just then (`tests/open_bugs/changed_partial_file_takes_the_name.py`).
They also keep it, with an error, if the kernel has no watch to spare, or if the partial file was moved aside and another put in its place.
