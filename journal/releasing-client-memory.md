# Letting go of a client's memory

> **State and trust.** Another thread is not enough: `munmap` holds a lock that the packet thread needs.

## The problem

A daemon maps each client's shared memory. When the client has gone the daemon holds the last
reference, so its `munmap` frees every page. An audit let a client with 24 GB exit: the packet thread
stood still for a second, and another job on that host timed out.

## The options

We freed 8 GiB that the process had touched, while its main thread mapped, touched and unmapped 1 MiB
in a loop, as a growing heap does. One run each, on a busy 32-core machine.

| who frees it | the main thread's longest wait | time until it is free |
|---|---|---|
| the main thread | 1,028 ms | 1.0 s |
| another thread, with one `munmap` | 470 ms | 1.0 s |
| **another thread, dropping 8 MiB of pages at a time** | **2.1 ms** | 1.2 s |

The obvious mend is the second, and it only halves the stall: the kernel holds the process's mmap lock
while it clears the page tables. The other half, freeing the file's pages, happens outside the lock.
A process apart for freeing would not help, because the page tables are the daemon's own.

The `Reclaimer` does the third. Its thread keeps the daemon's priority, since a starved holder of the
lock would stall the packet thread all the same. With the audit's script, the bystander's slowest
barrier now takes about 10 ms, against a median of 3.

## The same stall by other ways

- **Any descriptor from a client** may be the last reference to something large: one attached to a
  message, a second one that the kernel closed for us for want of room, or one in an unread message,
  which goes when the socket is closed. Each cost the packet thread 0.2 s for 3 GiB. All are now closed
  on a thread of their own. While 16 wait, a client that passes another is paused, and while 256
  descriptors and mappings wait, new clients do.
- **The log** was written by the packet thread, so a full pipe stopped the daemon for good. It now goes
  through spdlog's queue, which drops the oldest lines when full. A crash may lose the last few.
- **Local copies and sums** were already done 64 slots at a time.
- **Planning.** For 2,048 hosts of 8 ranks an all-reduce takes 2 ms to plan and an all-to-all 11 ms, or
  358 ms with 32 ranks a host. Groups of over 1,024 pairs of ranks are now planned on another thread.
  Checking a schedule against its memory, and freeing it, stay on the packet thread: over ten all-to-alls
  of 2,432 ranks its time fell from 218 ms to 70, which includes the 320 joins.

The test compares the processor time of the packet thread with that of the whole daemon while 3 GiB
are freed. Unlike a limit on latency, that holds on a busy machine with two cores.
