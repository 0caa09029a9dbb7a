# File transfers in detail

> **State and trust.** The exchange, turns, what counts as progress, and the rarest cases.

## What is promised

- **Saved** means that the file is under its name, whole, checked against its digest, and synced.
  It never appears under its name before that. It replaces an older file of that name, in one step.
- **The later send wins.** One client's sends to one name take effect in the order of their calls, whichever daemon restarts or freezes. Between clients,
  a send that has ended is earlier than any that begins afterwards, and of two that wait at once, the one that the receiver answers first. Nothing that Weft does by itself,
  such as resuming or retrying, lets an earlier send replace a later one's file, or appear after that file has been
  moved away. The earlier one ends with `WEFT_ABORTED` instead.
- **A transfer keeps its place** while the receiver has a record of it, even if the application sends it again. If
  the receiver has none (asking answers *unknown*), a new call is a new send, even under the old identity, and replaces
  a file that was saved meanwhile. To rule that out, cancel the old identity.
- **Cancelling** answers either *cancelled*: the file has not appeared, and never will under that
  identity; or *saved*: too late, as it is once the receiver has checked the whole file. If the receiver cannot be reached, the answer is an error. The sender
  then stops, and the send fails with that error, but a receiver that has all the bytes may still finish, so cancel again.
  A file that was checked before the receiver restarted may have been seen under its name. It is never called cancelled: it is saved, or else the answer is an error that says it is in doubt.
  A send ends with `WEFT_ABORTED` only if the receiver has said that its file will never appear.
- **Once.** A transfer is known by [its sender](../docs/cabling.md#a-name-is-a-host), whatever number that has, and its identity. Sending again under that identity
  resumes or confirms it. It is not delivered again even if the file has been moved away since.
  Other bytes or another name under the same identity are refused.
- **It goes on by itself** after either daemon is killed or loses power, from the last acknowledged
  offset, whether or not the application that began it still runs. That holds once the receiver has
  answered. Before then it takes a waiting application, whose library sends the request again.
- **What is saved is [the source as it was at the call](#sources),** or the send fails.
- **A failure is reported** even if nobody waits for it: see [Closing](#closing).
- **A send that nobody waits for keeps trying,** for a day without progress. Once it has outlasted its timeout, it gives up its place if an awaited send needs one.
  If its receiver first answers only then, it replaces no file, since that may be newer.
- **Its failure is recorded,** as is any that a client leaves unseen for a second, or goes without seeing. The sender logs it, and `weft status` lists it for a week. `weft send --ask` adds a line `failed: ...` (from C, `weft_find_file_failure`)
  until the transfer is sent again, cancelled or found saved. A host keeps the latest 4,096.
- **Nothing hangs.** After the timeout without progress a waiting application gets an error that names the host
  or the link. The receiver's first answers are progress, and so are bytes that reach it, even before they are synced. Bytes that it has lost count again, four times at most while it saves nothing.
  So is the work of a disk at either end: hashing, writing and syncing for this transfer, and whatever is ahead of it in the disk's queue. [A slow or busy disk](#disks) therefore costs only time,
  for questions and cancellations too. Work that a receiver does anew, after a restart or the loss of a place, also counts only a few times while nothing more is saved.
  A sender's daemon that keeps restarting puts nothing off for long: a send, question or cancellation fails at the first restart that comes a timeout after the first one without progress.
- **Each call has its own timeout.** Calls under one identity share the transfer and its outcome. One whose time runs out fails alone, and the transfer goes on if another still waits.
- **No sender keeps another out.** A host receives 1,024 files at once. A newcomer takes the place of a transfer that
  has ended, or that has had no bytes for a quarter of the newcomer's timeout, or of one from the sender with the most
  places. The loser keeps its saved bytes. Otherwise the newcomer waits, for as long as the others advance.

A failure says that the file is not *known* to be saved: the last answer may have been lost. Ask,
cancel, or send again under the same identity.

| what happens | what follows |
|---|---|
| the receiver has an old or empty disk | it says how little it has, and is sent the rest again |
| its journal is torn | it goes on from the entry before; with none left, from the start |
| its partial file is damaged | the digest is wrong, and the file is sent again, once |
| its partial file is removed or replaced | the file is sent again; the fifth time, an error |
| the rename fails | an error; a retry checks the bytes again before it renames them |
| it stops at the rename, and the file is then in neither place | an error: it may have been delivered and consumed, so it takes a new identity |
| a later send, or anything else, has put another file under the name | an error; to replace that file, send under a new identity |
| its disk is full | an error; what was acknowledged stays, for a retry under the same identity |
| a sync fails | an error, and so for every sync until that daemon restarts. The kernel may still show what it failed to write, so the next daemon writes a journal again, and syncs it, before it acts on it |
| the source is changed, replaced or removed before all of it is read | an error; send it under a new identity |
| the receiver has moved, and another host has its number | an error; send it again to the new number, under the same identity |
| the name has `..`, or leads through a symbolic link | an error |

## Sources

`weft_send_file` reads the whole file for its digest before it returns, and the receiver saves only bytes with that digest.
So it does not matter what the file system stamps, or who writes, or how. A change during the call gives an error, or the file as it was when the call returned.
The call takes about 0.3 s of one core for each GiB that is cached, and otherwise as long as the disk needs (`bench/file_sends.py` times it). The daemon then reads the file once more, to send it.

A change that moves the file's size or time of change ends the send at the daemon's next read. Any other ends it once the receiver has twice found the wrong digest.

The library opens, reads and closes a source in short-lived child processes named `weft-source`, which share the application's memory, send no `SIGCHLD`, and are not seen by `wait()`.
If the file system does not answer for the timeout (1 s at least), the call fails, and the application can disconnect and exit. The child stays until the file system answers.
A process that may start no more threads reads the source itself, with no timeout. A file whose size is not its length, as in `/proc`, is refused.

## Closing

Closing does not wait until files are saved. It waits until the daemon has journaled each send, or that send times out, and then tells of every failure that the application has not seen:

| | tells by |
|---|---|
| `weft_flush_files`, C++'s `flush_files()` | an error with a line for each send |
| Python's `close()` and `with` | an exception with a line for each send; beside another exception, standard error |
| `weft_disconnect`, the end of a Python script | standard error, and `weft status`. The exit status stays as it was |
| `exit()` with a client still connected | standard error. It waits for nothing, so it also names the sends that the daemon has not been given |

That includes a send whose C++ `Request` was destroyed, or whose Python request was only asked `done()`. It leaves out one that the same client has cancelled, or overtaken with a later send to its name.
A send that has been flushed stays with a frozen daemon even if the library then gives up on that. Waiting for its request, or testing it, then takes it back and gives the error.
If a daemon is killed before it has journaled a flushed send, the next one records the send as failed, or is given it again by a client that is still connected.

## How it works

`src/core/files/` is a thin layer over the transport, and as free of I/O as the rest.

    sender                                          receiver
    its library hashes the source
    Offer(id, name, nonce)                  ---->
                                            <----   Answer(STALE_COOKIE, cookie)
    Offer(..., cookie)                      ---->   looks at what has the name
    journals the request with its turn      <----   Answer(TURN, turn)
    Offer(..., size, digest, turn)          ---->   reads or begins its journal
                                            <----   Answer(RECEIVING, group, saved)
    one stream of the transport             ====>   writes, syncs, journals, syncs, acknowledges
    Offer, again and again                  ---->   checks, journals, renames, journals; syncs each
                                            <----   Answer(SAVED)

The sender repeats its offer until the end, at most 100 ms apart (or 2 ms for each transfer of its host, if that is longer; a receiver of many files can ask for longer still, so that offers take a twentieth of its link), and does whatever the latest answer
says. The receiver rebuilds its end from the journal whenever an offer finds none in memory. So
starting, resuming, retrying and asking are one path through the code, and only the receiver keeps an
offset. The sender streams at full speed while syncs lag.

An *incarnation* is one run of a daemon, from start to exit, and its *cookie* is a random number that names it.
An answer counts only if it echoes a recent nonce of this request, and an offer only if it carries
the cookie of the receiver's present incarnation. A sender takes a cookie only from the host that it means, so one that has been given that host's number acts on nothing. Data is tied to its stream by the transport's stream ids.

A **turn** is a send's place in the order: the receiver's present incarnation, a serial number, a
fingerprint of the file that has the name at that moment, and the last turn that took the name. A send may replace that
file, or one that an earlier turn is known to have put there, and nothing else. If no file has the name, the send must
be known to follow the last turn that took it. The sender accepts a turn only while its
application has not been told of a failure, and after its earlier sends to that name have theirs. It keeps the turn in the client's memory too, and never takes a second. No clocks are compared.
Once a file is whole and checked, its turn is *announced* in the name's note, that is synced, and the file is renamed. One send at a time does this for each name.

The order of writes and syncs is in `src/core/files/partial_file.h`. On disk:

    received/NAME, users/UID/NAME
    transfers/partial/hostN-ID      bytes on their way; for a sender with a name of its own, N is a hash of that
    transfers/records/hostN-ID.0|1  the receiver's journal, which becomes the completion record
    transfers/archive/BUCKET        completion records and notes that are over a day old, in 32 bytes each
    transfers/turns/HASH            a note of the latest turn that took a name
    transfers/held/UID/SIZE-INODE   a hard link to each file of a tenant, until the tenant has removed it
    transfers/sending/ID.0|1        the sender's journal, removed when the transfer ends
    transfers/failed.0|1            the sender's failures that no application has seen

A client proves that it may read a file by passing an open descriptor. The daemon reads through it. It also notes the file's
path, inode, size and time of change, to open it again after a restart, and reads nothing that does not match them.
An application that still waits passes its descriptor to the new daemon too. Then the path does not matter within one file system, and the journal takes the present one.

## What is collected

Ten seconds after it starts, and then hourly, a daemon clears away what has been untouched for 24 hours:

| what | what becomes of it |
|---|---|
| an unfinished transfer | its journal and partial file are removed; sending it again is a new send, from the first byte |
| the record of one that ended | it moves to the archive, which gives the same answers, for good |
| the note of a name's latest turn | it moves to the archive too, so an earlier send stays out however late it comes back |

A question about a transfer counts as touching its journal.
A sweep lists 1,024 names at a time, so a daemon's memory does not depend on how many files it has received.
A clock that is set wrong can therefore cost a resend, but never a second delivery. Operators may empty
`transfers/partial/` at any time. Removing `records/` or `archive/` forgets deliveries, as a lost disk does.
Without `turns/` or `archive/`, an earlier send can take a name whose later file has been moved away.

## Disks

Once a daemon has started, the thread that serves packets makes no file call. So a disk that is slow or
hung holds up the transfers that need it, and nothing else. If it is slow, they wait their turn. If it is hung, they fail after the timeout with an error
that names the host.

The two are told apart by single calls. Work for a disk has progressed whenever one of its own calls returns, or a call of work that is ahead of it. Work that came later never counts, so a hung file is noticed however busy the host is.
Every answer of a receiver says when its disk last progressed for that transfer, and while the real answer waits for the disk, it answers WORKING.
To keep each call short, a daemon leaves unsynced only about what its disk has lately saved in a second or two: between 2 and 128 MiB.

The core gives its disk *jobs*, functions that make blocking calls, and polls for their results
(`src/core/base/disk.h`). Jobs on the state directory run in order on one thread, and syncs on another.
Sources, and the descriptors that clients pass, are read by a pool that grows when its threads are
stuck, so one hung file system does not hold up files on another.

The sender reads ahead of the link, and keeps each byte until the receiver has it. The receiver
gathers packets into large writes, and grants the sender only what it has room for. A transfer holds
at most 16 MiB. A host's transfers share 256 MiB, beyond the 128 KiB that each can always have.

The simulator's disk runs the same jobs in simulated time, and can be slow or hung; `weft soak --slow-disks` draws slow ones. It keeps, loses
or tears each unsynced change at a power cut. For real processes, a state directory that has been
prepared for power cuts logs how to undo each change until a sync covers it, and `weft run` plays
that log backwards after the kill. So the bytes really are gone.

## Where it stops

- The archive grows by 32 bytes for each transfer, and 32 for each name: 64 MB for a million files.
- Where the receiver cannot prove that a file is older, it refuses to replace it. So of two hosts' sends to one
  name that overlap, either can be refused, if the receiver restarts twice meanwhile. So can a send whose receiver's files were restored from a copy since it began.
- If a later send has been announced, and then its rename fails or the receiver stops, an earlier send that is still under way may be refused although the later file has not appeared.
- A change to the partial file after its check is noticed by its inode, size and time of change. One
  made in the microseconds between that look and the rename is reported as an error, but the changed
  file then has the name.
- A folder's entries cannot be written again. After a failed sync of a folder, Weft relies on the file system to refuse further syncs, as one with a journal does.
- A receiver that loses its disk loses its files and its records. A retry then delivers again.
- If a FUSE server stops answering after the call, the source's last close hangs in the kernel. A process that has released the request or disconnected can still exit, but its pipes stay open until the server answers or dies.
  Other sends of that process may each take half a second longer meanwhile. Before Linux 5.9, a hang during the call keeps the pipes open too.
- To go on after a restart without its application, the daemon must itself be able to open the source by its path,
  and a tenant must own it. A change of the source's owner, mode
  or links counts as a change of the file.
- A daemon that is starting waits a second for its state directory. After that it serves as one with an empty disk does, and its sends wait until it has read its journals.
  It does need the fabric's directory and its node's directory. One that is stopping waits for the job in hand, so with a hung state directory it must be killed.
- A call that hangs keeps its thread until it returns. With 1,100 stuck on sources, other sources wait.
- One call to a disk that takes longer than the timeout counts as a hang. A sync is kept to a second or two, but takes longer once when a disk suddenly slows down.
- A send leaves no record if its host loses power before it is journaled: within half a second of the call, unless it was flushed, or while its daemon is frozen.
- A host sends 1,024 files at once. More wait their turn in their clients, for as long as any of those advances, and `weft_disconnect` and `weft_flush_files` wait with them.
  If the daemon is frozen, they leave the sends to it after three quarters of the first timeout to run out, and those wait in the daemon. They can leave it only what their socket holds, about 280.
  Each further send waits until the daemon wakes or its own timeout runs out. A send that was left times out only if its request is waited for.
  Once the daemon holds 2,048 files for a tenant, or all users' files take half of its descriptors, a client that has left it such a send is not read until there is room or its user's other sends have ended.
  Its peers then hear late that its ranks have gone, and if it is still connected its requests may fail as under a frozen daemon.
  Sends that wait for a receiver's place get one in no particular order.
