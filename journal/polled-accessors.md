# Accessors that are polled, and pages that are pinned

> **Collectives and clients.** A call waits for its device without a thread, and the library frees or moves no page that a device has been given.

**The problem.** An accessor that waited for a kernel blocked the progress thread: with the second of two inputs 3 s late, the first sum took 3.2 s and not 0.24.
And a backend could not register the library's memory with CUDA, since the library frees idle pages and moves others. A device would then have copied to pages that nobody reads.

## A late input

| option | |
|---|---|
| Queue each copy behind the input's event, and poll it from the engine | Copies would be in flight between the engine's turns. Every way for a call to end would have to wait for them, and an abort would wait for the late kernel. |
| **Ask whether the device is ready before the call gets its turn** | Chosen. Such a call is like any that waits in its queue: it has no slot or memory, and can be dropped. |

Once it is ready, a copy takes a bounded time. So a turn starts up to four slices for each thread that might have copied, polls until they are done, and leaves nothing running.

Plain accessors were mended too. The threads that stand in for a blocked one took only copies that held up a sender. They now take any that is not behind a blocked call of its own queue. The first sum then took 0.16 s, with the same 3 s.

## Pinning

The library says what to pin, a block at a time, and unpins it before it frees it. Such blocks have spares of their own, so none is divided among calls, moved into huge pages later, or handed out by `weft_alloc_uninitialized`, whose buffers are remapped when a daemon freezes.
They get huge pages first, and are pinned by the thread that copies, outside the client's lock. Unpinning is under that lock.

A fixed pool of pinned frames would bound the host's memory, but outputs [do not pass through frames](one-copy.md#which-copy-to-keep). So such a call holds both copies whole.

**Not measured.** The tests' device is a stand-in that copies when it is polled.
