# A restart took a sound file back from its consumer, and delivered it again

> **Bugs of 0.4.0.**

**Found by** an outside test of files. A consumer appended a mark to each file as it appeared, and the receiver's daemon was killed just then. In one of ten such kills the mark was lost, and the file arrived twice.

**Cause.** The [undoing of a rename](a-changed-partial-file-takes-the-name.md) goes by stamps, which cannot order a write in the rename's own tick. A running daemon took that write for the consumer's, and a restart took it for a change before the rename.

**Mend.** Both ask `was_changed_before`, which says yes only if the write's stamp is earlier.

**Cost.** A partial file that root changes in the rename's tick keeps the name, if the daemon also dies just after that rename. Both orders leave the same bytes and stamps, so no restart can be right in both, and only the consumer's write is ordinary use. `tests/open_bugs/change_in_the_renames_tick_stays.py` shows it.
The send of a file that was consumed so can fail, since its receiver [cannot tell what it has renamed](consumed-file-is-delivered-twice.md).

**Test.** `test_and_what_one_wrote_in_the_renames_own_tick` fails without the mend. It contradicts a restart that undoes a change in that tick, so the test of a restart after a change now lets the clock tick before the rename, as the one without inotify did.

## A consumer's own file

The same test found that a restart also destroyed another file, which a consumer had put under the name 8 ms after the rename, with the received file's time. A file whose inode has changed since the rename's stamp now stays.
`test_and_a_consumers_own_file_that_has_the_received_ones_time` shows it. One that is put there within the rename's own tick still looks like a partial file that was replaced before.
