# No file call on the packet thread

> **State and trust.** Blocking code travels to the disk as jobs, and a slow disk holds its stream back.

**The problem.** Only syncs and digests had threads. Each packet of a file was a `pread` or a `pwrite`
on the event loop, and so was every open, rename and journal entry. With a preloaded library that makes
file calls hang, a bystander's barriers with a 1 s timeout failed in all six cases that we tried: the
source, the sender's state directory or the receiver's, before the transfer or in the middle of it.

## How the core asks

- *An asynchronous twin of each call.* Placing a file takes seven calls, with decisions between them.
  Each would become a state, and other transfers' calls could come in between, which the rule for
  [turns](saved-and-superseded.md) forbids.
- *io_uring.* The same seven states, and many container runtimes forbid it.
- *Jobs*, which we built. A job is a function that makes blocking calls and owns all it uses. The core
  holds only a `Disk`, which takes jobs, and is handed a `Directory` only inside one. So the blocking
  code stayed as it was, and the simulator runs the very same functions, at a simulated time.

Jobs on the state directory run in order on one thread, which is what makes a sync cover the writes
before it. A job whose task is dropped runs in its turn or never. A killed daemon leaves the same two
possibilities, so the journal's rules needed no new case. The simulated disk alternates between them.

One rule is new. A transfer decides nothing while a step of its own is with the disk. Otherwise a
cancellation could be confirmed while the rename waits in the queue.

## Threads for sources

A source may be on any file system, so one thread for all would let one hung server stop every send. A
thread for each would let 1,024 digests compete with the packet thread. The pool has four threads, and
adds one whenever jobs wait and none has started for 20 ms. Digests have a second such pool, of one.

## Memory

The sender keeps all that the receiver still lacks, so a retransmission never waits for the disk. It
reads ahead by 128 KiB at first, and doubles that each time the link has had to wait: a fixed 16 MiB
would take 32 GiB in a simulation of 2,048 senders. The receiver grants only what it has room for,
through the limit that gates already use, so a slow disk costs no packet.

## What it cost

Two daemons on one busy machine, unshaped links; the median of five runs, from `weft send` to its exit.

| | on the event loop | as jobs |
|---|---|---|
| one file of 1 GiB | 1.65 s | 1.06 s |
| 64 files of 16 MiB at once | 1.42 s | 1.09 s |
| one file of 1 kB | 11 ms | 12 ms |

Large files gain because the kernel's copies now run beside the packets, 64 KiB at a time. A small file
passes through some fifteen jobs in a row. At first each was polled after 250 us, as syncs had been, and
that file took 5 ms longer. Polling after 50 us won back four of them, without a second way of waking a
node.

## What we had not expected

A stream cannot tell a receiver that grants no more from one that is waiting for somebody else, so its
timeout would have sent the operator to the wrong place. The receiver's answers now say that it holds
bytes that are not saved, and the error names its disk.

The soak's files are too small to fill a buffer. Built once with chunks of 8 KiB and a pool of 48 KiB,
it broke no promise about files in 30,000 seeds.
