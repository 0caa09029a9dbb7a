# One queue for each group

> **Collectives and clients.** Calls wait in their client, and take effect as if in their order.

**The problem.** A call was copied and sent to the daemon at once, and its output copied only in `weft_wait`. So a call that read an earlier one's output got stale data (W38), an asynchronous
call of 128 MiB blocked for 39 ms, and the 1,025th was refused. The PyTorch backend kept a queue of its own in front of that, and twenty of its ranks still overran a tenant's 8,192 requests (F27).

**The rule.** Calls wait in the client (`CallQueues`). The first of each queue always begins, since all ranks make a queue's calls in one order and none needs a later one to end. Any other
may be held back by any limit without deadlock, so the limits are small: 16 calls and 64 MiB in a queue, 128 calls in a client.

| question | options | chosen |
|---|---|---|
| more queues than slots | Keep 1,024 slots, and ask the peer which send it awaits, as the Python backend did. Or give every first call a slot | 32,768 slots, of which only those used take memory: a send and a receive for each of 16,384 ranks. Beyond that, or beyond the client's addresses, a first call waits too, and can time out |
| order between a group's queues | None, as between NCCL's streams. Or as if in order | In order: otherwise a send of an all-reduce's output is silently stale. The price is that a receive and then a send of the same bytes, on every rank, now times out. `weft.h` never allowed it, and the other order works |
| finding what a call depends on | A look at all earlier calls is quadratic when 100,000 wait | An index by size and address. Where the hulls of strided buffers overlap their rows are compared, or an exchange of a matrix's edges would deadlock |
| a short timeout behind a long one | Begin the call out of turn, as the transport does. That is impossible if it reads the other's output | The slots under way carry the shortest timeout that waits behind them, or for their bytes in another queue. At first they did not carry the latter, and a call behind a held receive hung |
| a receive into the buffer of a send that is far back | Waiting for its turn deadlocks two ranks that both do so | That send and those before it begin, whatever the limits |
| who copies | Always one thread, which costs a small call two hand-offs | Up to 256 KiB, whoever is in the library. Above, the thread that waits, or else the progress thread |
| who runs `weft_notify`'s functions | The progress thread | Another, since a function that waits for Python's lock would stop all copies |
| waking | A futex in each slot cannot tell one thread of any end | One event count with a mask of events. The daemon makes no system call unless somebody sleeps |

`CallEngine`, `CallQueues` and `Requests` have no thread, lock, clock or socket. `Client` drives them.
