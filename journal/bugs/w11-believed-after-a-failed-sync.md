# What a failed sync had left in the cache was believed

> **Bugs of 9d21989: files.** After a failed sync and a restart, what was never written was believed.

**How it showed.** A cancellation's sync failed, and the daemon was restarted as the error asks. Cancelling again said "never will", and after a reboot the file appeared.
Likewise a sweep erased a completion record whose entry in the archive had never been written, and the file was delivered twice.

**Cause.** Linux keeps the pages that it failed to write, and marks them clean. They read back, and a later sync succeeds without writing them.
`DurableValue::adopt` and the sweep read such a page and only synced it.

**Fix.** What is read is written again, the same bytes to the same place, and then synced. That goes for every `DurableValue` (both journals and the path set), and for an entry of the archive
whose record still exists. A sibling turned up: a question was answered from such an entry with no sync at all. It now waits for one.
The rest was read and left alone: a partial file is rewritten beyond its journal's offset, and a name's note is written just before the sync that the rename waits for.

**Test.** `FailedSync.*`, on a simulated disk that can now fail in this way. Not tried again on a real thin volume.

**Cost.** One more small write whenever a journal is loaded; not measured. A question about a transfer now puts off the collection of its record. No format changed.

## Folders

A reading of the code found the same for a folder: after a restart, a file whose rename had failed to sync was found under its name, and called saved.
A folder's entries cannot be written again. Renaming a file onto a link to itself does nothing, and renaming it away and back hides it for a moment.

So a failed sync of a folder now leaves an empty file, `sync-failed-BOOT_ID`, and every daemon refuses all syncs while that exists and the machine has not rebooted. If even that file cannot be made, it is tried again at each later sync.

**Cost.** Such a failure takes a reboot, or a fresh mount and the removal of that file, where a restart used to do.

**Test.** `test_a_name_whose_sync_has_failed_is_not_called_saved_after_a_restart`, which fails without the mend.
