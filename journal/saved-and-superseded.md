# "Saved" needs proof, and a failed send must keep its place

> **State and trust.** A missing file proves nothing, and a send takes its turn while its application still waits.

## The problem

An audit showed two wrong answers. After a failed rename, a partial file that was then damaged or
deleted was called saved. And a send that had been reported as failed, because its daemon was down,
was resumed by that daemon and replaced a newer file. Nothing removed abandoned partial files either,
which invited operators to cause the first. The options below were decided by what could go wrong;
only the chosen ones were built.

## A missing file proves nothing

The journal said "checked" before the rename, and a missing partial file was read as "renamed". That
holds only if nobody else touches the folder, and the check was trusted for ever.

Now "checked" means only that the rename *may* have happened. The file that is renamed must have the
inode, size and time of change that it had when hashing began. A second record, after the rename is
synced, says "saved". A life that finds the first without the second hashes again whichever file it
finds. It costs one more sync for each file.

If it finds no file, either a consumer took the delivery or a cleaner took the partial file. No order
of writes tells these apart, since either may happen while the daemon is down. Sending again could
deliver twice, and "saved" could be false, so the answer is an error that says so.

## Ordering the sends to one name

| option | why not |
|---|---|
| The sender drops its journal on a failure | The library reports failures when the daemon is down, and an old disk brings the journal back. |
| Never resume without an application | Gives up transfers that go on by themselves, and a receiver that has all the bytes still finishes. |
| Stamp each send with the sender's clock | Needs synchronized clocks. One host that runs ahead locks a name. |
| Order by first offer, at the receiver | A send that failed before its first offer arrives last, and wins. |
| A durable counter at the receiver | An old disk sets it back, and then the failed send has the higher number. |
| Replace only the file that was there at the start | Safe, but of two checkpoints sent back to back, the newer is refused. |

We took the last, and added what the receiver can prove about order: a serial number within one life,
and that the present life follows all others. Those notes only ever permit a replacement, so they need
no sync, and may be lost or collected.

The turn must precede the report of failure. So the sender first receives it, and *then* looks whether
the library has concluded the request in shared memory. Nothing is journaled before that, which closes
the cases of a frozen daemon and an old disk alike. It costs one round trip, during hashing; and a send
whose daemon and application both die before the receiver's first answer is not resumed.

## Collecting without forgetting

Dropping records after some days would limit "never twice" to those days, and make it depend on a
clock. Applications choose identities, so no watermark can stand for the old ones. But the cost of a
record was its two files (8 kB of blocks), not its contents. Old ones shrink to 32 bytes in one of 4,096
append-only files, and a new transfer reads one of those.

## Wrong guesses

- That a refusal always means another send's file. A test that cuts the power at each step and then
  removes the records found a transfer refused because of its *own* file. A refused send now hashes a
  file of its own size under the name, and is saved if the bytes are its own.
- That a note only ever permits a replacement, and so may be lost. That stops being true when a consumer
  moves the file away, as the next section says.

## When the later file has been consumed

With no file under the name, the note is all that keeps an earlier send out. If the note and the turn
came from two *past* lives of the receiver, they could not be ordered, and the send was let in. So after two
restarts a failed send appeared behind its successor. Refusing instead would fail every transfer that outlives a
restart, if an earlier life had delivered to that name.

A turn now records which note it saw. If that is still the note, nothing has taken the name since, and the turn
is the later. This needs no counter, so an old disk cannot fool it.

The same wrong answer had more ways in, all through a lost note:

| the note | the mend |
|---|---|
| could not be written, or read | That is now an error, and nothing is renamed. |
| was torn by a power cut, as the next was written over it | The file is a ring of 16 entries, and the latest whole one counts. |
| was lost in a power cut that kept the rename (2 soak seeds in 600,000) | It is first written before the journal says "checked", so that sync saves it.
| was collected after a day | It moves to the archive. Letting turns expire instead would fail long transfers, and depend on a clock. |

## One announcement at a time

Writing the note a sync ahead of the rename let other sends to that name come in between. We first gave each such meeting a rule: an announcement
left a later note alone, and so did a rename, which added its own file to it. Both rules had to order two turns, and turns of two past incarnations have no order.
So a file could be renamed with no durable note of its own, and after a power cut an earlier send followed it. The same happened if a stranger's file had
kept a send from announcing itself, and was gone by its rename. `FileOrder` reproduces both.

| option | |
|---|---|
| A rule for each further case | There is none for turns that have no order. |
| Rename only while the note is one's own, or else announce again | Two sends can write over each other's notes for ever. |
| Write, sync and rename in one job of the disk | Every other transfer would wait for that sync. |
| Lock the name from the announcement to the rename | Chosen. The note is always that of the last rename or the next, so the rename neither reads nor writes it. Sends to one name that are whole at once wait one sync for each other. |

A cancellation now comes too late once the file is announced, one sync earlier than before. Otherwise its note would keep out an earlier send for the sake of a file that never appears.
That can still happen if the rename fails or the receiver stops. Withdrawing the note then would mean trusting the partial file's presence to say that nothing was delivered.

## Doubt without an interruption

Six soak seeds in a million ended "in doubt" on a receiver that had never stopped. In each a rename had failed, the journal's entry that said so was damaged or met a full disk, and the partial file was
then removed. Writing that entry twice would not help a full disk. So the daemon also remembers, for up to 4,096 unsettled transfers, whether it has renamed them, and only a restart brings the doubt back.

## "Aborted" needs the receiver's word

In 13 of 856 races a send said `WEFT_ABORTED` while its cancellation said "saved". The sender decided by itself in two
places: for an order whose source it was still opening, though an earlier order or an earlier daemon might have
delivered the file; and when a cancellation got no answer. The first now waits for the receiver's answer. The second
ends the send with the cancellation's own error, which does not claim that the file will never appear.
