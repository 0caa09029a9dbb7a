# Questions about old transfers used up a daemon's descriptors

> **Bugs of 9d21989: files.** Questions about old transfers used up descriptors.

**How it showed.** Each question that was answered from the archive left a descriptor open at the receiver, until it could take no file and no client.

**Cause.** Every file that was opened, even to be read, was kept for the next sync, and a question asks for none.

**Fix.** A file that is only read is not kept. Since [what is relied on is written again](w11-believed-after-a-failed-sync.md), just one read needs a sync, that of a file
found under a transfer's name, and it asks for that. Work that fails after opening a file to write (a tenant's file that does not fit, say) leaked in the same way,
so a disk that holds 256 files now syncs them unasked.

**Test.** `DiskDescriptors.*`.

**Cost.** Some more syncs when hundreds of files are written at once; not measured.
