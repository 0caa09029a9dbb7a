# An upgrade from 0.1.0 let an earlier send follow a later one

> **Bugs of 9d21989: files.** An upgrade from 0.1.0 let an earlier send follow a later one.

**How it showed.** Under 0.1.0 a later file took a name and was consumed. After the upgrade the unfinished earlier send resumed by itself, and its file appeared.

**Cause.** The note of a name's latest turn had grown from 40 bytes to a ring of entries of 48, and the old form was taken for no note.

**Fix.** A note's file without a whole entry is read in the old form, which counts as the ring's first entry. So it is obeyed, followed and archived like any other.

**Test.** `NoteOfTheFirstRelease.*`, and the same steps with real daemons of 8f8b5cc.

**Cost.** A turn of 0.1.0 does not say which turn it follows. So a resumed send whose name was last taken under another run of the receiver's daemon, and is empty now, is refused even if it was the later one.
Notes that a sweep of 0.2.0 has removed already are gone.
