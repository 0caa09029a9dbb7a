# A partial file that was changed just before its rename replaced the saved one

> **Bugs of 0.4.0.**

A reading of the code found it. The send got an error, but the wrong bytes kept the name, and the file that had been saved there was lost.

**Cause.** No system call tests a file and renames it at once. Afterwards, no stamp tells a change before the rename from a consumer's change after it, which must stay.

**Mend.** `GuardedRename` watches the file by inotify from before the test, and keeps a link to the file that it replaces. If the kernel reports a write or a removal ahead of the move, the old file is put back, and the new one is checked and sent again.

**Cost.** About seven more system calls for each file, and one inotify instance in a daemon that receives files.

**Test.** `test_a_change_at_the_rename_stays_only_if_it_came_after`. Its two changes before the rename fail without the mend.

## If the daemon dies just then

The wrong bytes then kept the name for good. They also did without a watch, and if the partial file was moved aside and another put in its place.

**Mend.** The watch is now on the partial file's folder, which also shows any other file that comes under its name. The link and a note of the rename, a symbolic link, lie in `transfers/`, since operators may empty `partial/`.
A daemon that finds the note as it starts goes by stamps, as does one without a watch: the rename stamps both files, so a wrong file that was last written before that stamp was wrong before the rename. It returns to `partial/`, where it is checked and sent again.

**Cost.** About six more system calls for each file. Stamps cannot order a write in the rename's own tick. A restart and a daemon without a watch both [leave that one](restart-takes-a-file-from-its-consumer.md).

**Tests.** `test_a_restart_takes_the_name_from_a_file_that_was_changed_before_its_rename`, `test_a_change_before_the_rename_is_undone_without_inotify_too`, and the case `moved-aside-before`, which all fail without the mend. `GuardedRenameTest` tries the call itself on a real disk.
`test_but_leaves_what_a_consumer_has_written_since` guards the other side.

## What is left, and why

The wrong bytes have the name until the daemon runs again, and for good if it died just after the rename and they were written in that tick (`tests/open_bugs/changed_partial_file_takes_the_name.py`). Only `rename` replaces a file in one step, and it takes a path, which root can give to another file after any test.

A write through another link or a mapping is not reported to the folder, and counts as one after the rename.

| way | why not |
|---|---|
| a file with no name, by `O_TMPFILE` | `linkat` replaces nothing, so it needs a name first. Nor would it outlive a restart |
| a lease, or a mode of 0 | Neither stops a removal, and root ignores modes. A lease only puts the write off until after the rename, where it passes for a consumer's and stays |
| an immutable file or folder | It needs privilege, and forbids the rename too |
