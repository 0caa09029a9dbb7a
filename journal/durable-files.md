# Durable files: one exchange, one offset, and a power cut that really drops bytes

> **State and trust.** One exchange, one offset, and a power cut that really drops bytes.

## The problem

A file must arrive once, and be called saved only when no power cut can take it away, whichever end
dies and whatever disk it comes back with. The daemon must not stall on a sync or a hash, and the
code that decides all this must also run in simulated time. None of the choices below was close
enough to need both sides built. They were decided by what could go wrong, and then tested.

## One exchange for starting, resuming, retrying and asking

A handshake with a state at each end has a recovery path for each pair of states. Instead the sender
repeats one offer until the end, and obeys the latest answer. The receiver keeps the only offset,
scans nothing at start-up, and rebuilds its end from the journal when an offer finds none in memory.
An old or empty disk is then just a smaller number in an answer. The price is up to 100 ms after a
receiver's restart, and ten small packets a second for each transfer.

The sender believes nothing but the answer "saved": not even the transport's own success, which says
that bytes are synced but not that they are right.

## The completion record comes before the rename

Writing it after the rename leaves a window in which the file is delivered and no record says so. If
an application takes the file in that window, a retry delivers twice. So the record ("checked") is
synced first. We took a missing partial file to prove the rename, which was wrong:
[saved-and-superseded](saved-and-superseded.md) adds a second record, after it. Before that, a small file cost
five syncs in a row, one at the sender: 11, 12 and 24 ms from command to "saved"
on a busy machine.

Reading this over found one hole. On recall, the partial file was made *after* the journal's sync had
begun. For an empty file a power cut could then keep "checked" and lose the file, which reads as
"already renamed". A missing file now means no journal.

## Syncs are tasks with deadlines

A callback or an eventfd would have needed a second way to wake a node in both drivers, and care with
tasks that outlive their owner. A task that is polled, more rarely as it ages, needs neither, and adds
at most a quarter to the wait. One failed sync fails all later ones, since the kernel reports a lost
write once, and with shared syncs it may tell the wrong transfer.

## Rehearsing a power cut

The obvious way is to hold writes in the process until the sync. That makes every kill a power cut,
so the case in which a new life finds unsynced bytes and trusts them is never tested; and memory grows
with the disk's lag. An undo log beside the files does neither. Writes go to the kernel as always,
and after the kill whatever no sync covered is taken back. It drops all or nothing of each change.
Tearing and partial survival are left to the simulated disk.

## Simulated files of any size, checked exactly

Leaving contents out would have meant a second, weaker check. The simulated disk instead recognises
bytes that follow a seeded pattern as they are written, and keeps only the seed. One wrong bit makes
that piece literal. A 4.4 GB transfer with a power cut in it is a unit test of under three seconds.

## Measured

One 4.6 GB file between two real daemons, on a machine that was busy with other work, so the time
says little: 26 s, every byte equal, and peak memory of 14.0 MB at the sender and 13.9 MB at the receiver.

    weft up --leaves 2 --spines 2 --hosts-per-leaf 1 --link-rate 5Gbps
    weft send FILE --from host0 --to host1

## Wrong guesses

- That a file's stream could keep its own group as its name for the meter of resent bytes. A redo
  draws a new group, so the meter could not see the very failure that it exists for:
  [measuring-real-runs.md](measuring-real-runs.md).
- That a question could be answered as soon as the journal was read. A restarted receiver syncs the
  rename again, and said "checking" meanwhile of a file that it had saved long before (db7ea63).
- That repeating an offer was enough. Offers used no path that anything watched, so they could go
  into an undiscovered blackhole for a whole timeout (37d1431).
