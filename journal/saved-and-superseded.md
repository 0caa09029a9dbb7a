# "Saved" needs proof, and a failed send must keep its place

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

The same wrong answer had five more ways in, all through a lost note:

| the note | the mend |
|---|---|
| could not be written, or read | That is now an error, and nothing is renamed. |
| was torn by a power cut, as the next was written over it | The file is a ring of 16 entries, and the latest whole one counts. |
| was lost in a power cut that kept the rename (2 soak seeds in 600,000) | It is first written before the journal says "checked", so that sync saves it. The price: while a later send is being sealed, an earlier one may be refused, even if the later is then cancelled. |
| was written over by an earlier send that replaced an old file meanwhile, and then lost in that way (3 of 95 aimed cuts) | An earlier send keeps the later note, and adds its own file as one that may be replaced. |
| was collected after a day | It moves to the archive. Letting turns expire instead would fail long transfers, and depend on a clock. |

## "Aborted" needs the receiver's word

In 13 of 856 races a send said `WEFT_ABORTED` while its cancellation said "saved". The sender decided by itself in two
places: for an order whose source it was still opening, though an earlier order or an earlier daemon might have
delivered the file; and when a cancellation got no answer. The first now waits for the receiver's answer. The second
ends the send with the cancellation's own error, which does not claim that the file will never appear.
