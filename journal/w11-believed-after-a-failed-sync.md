# What a failed sync had left in the cache was believed

**How it showed.** A cancellation's sync failed, and the daemon was restarted as the error asks. Cancelling again said "never will", and after a reboot the file appeared.
Likewise a sweep erased a completion record whose entry in the archive had never been written, and the file was delivered twice.

**Cause.** Linux keeps the pages that it failed to write, and marks them clean. They read back, and a later sync succeeds without writing them.
`DurableValue::adopt` and the sweep read such a page and only synced it.

**Fix.** What is read is written again, the same bytes to the same place, and then synced. That goes for every `DurableValue` (both journals and the path set), and for an entry of the archive
whose record still exists. A sibling turned up: a question was answered from such an entry with no sync at all. It now waits for one.
The rest was read and left alone: a partial file is rewritten beyond its journal's offset, and a name's note is written just before the sync that the rename waits for.

**Test.** `FailedSync.*`, on a simulated disk that can now fail in this way. Not tried again on a real thin volume.

**Cost.** One more small write whenever a journal is loaded; not measured. A question about a transfer now puts off the collection of its record. No format changed.

**Left.** A folder's entries cannot be written again, so after a failed sync of a folder Weft relies on the file system to refuse further syncs.
