# Receives that are posted before they are needed

> **Collectives and clients.** A batch of 1,024 messages went from 5 times Gloo's time to 1.2 to 1.4. Ping-pong and large messages still miss 1.2.

**The problem.** In PyTorch, 1,024 messages of 4 KiB to one peer took 5 to 8 times Gloo's time. The first guess was that the transport sends a queue's messages one round trip apart. It does not: library and daemon keep 16 under way.
The backend's inbox gave the library **one receive at a time**. A script may post a receive that it never needs, and in the library that would fail the group when its sender left or a daemon was down.
So each waited until the daemon knew of its send, or the script asked for it. Launching all at once, as an unsafe trial, took the batch from 5.1 to 1.6 of Gloo's time.

| option | verdict |
|---|---|
| ask the daemon how many sends wait, and launch that many | No new meaning anywhere. But it keeps a question and two wake-ups in every exchange, and the thread that polls up to 2 ms apart. Not built. |
| treat `batch_isend_irecv` as one call | PyTorch then returns one `Work`, and scripts written for Gloo index the list. |
| run the receive in the transport, and exempt it there | From timeouts, unreachable hosts, departures, tenants' room and the operator's lists: five exceptions. Not built. |
| **keep it in the daemon, outside the transport, until its open comes** | Chosen: `weft_post_receive`. One state, *dormant*, in which none of those rules meets it. The open wakes it in the same turn of the loop. |

The inbox remains for receives from any rank, on a device, over 16 MiB, or beyond 16 routes. A dormant receive holds a place among the client's 128 calls, so only the first of each queue may take the last 64.
A process with dozens of routes of needless receives in each of several groups would still lose the overlap of its other calls.

Three smaller changes came with it:

- **The waiter of a short message attends to the other calls.** An exchange's receive has no waiter while its send is awaited, so each of its steps woke the progress thread.
- **One acknowledgement, not two,** for a short message that must be copied out.
- **Tickets for messages.** [Tickets](tickets.md) needed bytes both ways, as proof that a peer which says "completed" made the same call. A message's number names its call, so it is enough that the peer knows this rank.
  The open is always sent, since a receive from any rank finds its sender by it. This saves two hops of eight.

## Figures

Two hosts on kernel switches, four cores of a 32-core VM, Weft and Gloo in turn in the same ranks. Each is Weft's time over Gloo's: the median of three runs, and their range. The first two columns are from one VM and the last two from another.
In the second, four fabrics ran at once on different cores, which slowed Gloo's small calls up to threefold, so only its batch and pipeline are given.

| | before | dormant alone | all four | and longer polling |
|---|---|---|---|---|
| 1,024 messages of 4 KiB | 5.07 (4.69 to 5.61) | 1.45 (1.34 to 1.49) | 1.39 (1.25 to 1.40) | 1.17 (1.17 to 1.37) |
| 1F1B pipeline, 16 microbatches | 1.72 (1.67 to 1.85) | 1.72 (1.67 to 1.81) | 1.52 (1.51 to 1.58) | 1.42 (1.39 to 1.49) |
| ring, 8 B | 2.44 (2.33 to 2.50) | | 1.12 (1.08 to 1.33) | 1.08 (1.03 to 1.16) |
| ring, 64 KiB | 2.42 (2.30 to 2.77) | | 1.49 (1.32 to 1.59) | 1.07 (1.03 to 1.22) |
| ping-pong, 8 B | 2.14 (2.05 to 2.48) | | 1.97 (1.60 to 1.99) | 1.21 (1.21 to 1.25) |
| ping-pong, 64 KiB | 2.00 (1.70 to 2.12) | | 1.36 (1.28 to 1.58) | 1.52 (1.44 to 1.52) |

Alone, the attending waiter gave 1.26 (1.25 to 1.55) in the batch and 1.62 (1.61 to 1.66) in the pipeline. The single acknowledgement then gave 1.34 (1.15 to 1.35) and 1.65 (1.53 to 1.65), which is **no gain that shows**. Tickets were not timed alone.

The comparison of all calls with Gloo, on six cores and two lanes, with all of the above. The limit is 1.2, and most rows miss it:

| medians of three | 8 B | 64 KiB | 4 MiB |
|---|---|---|---|
| ring, one rank on each host; two | 1.12; 1.02 | 1.08; 1.23 | 1.37; 1.44 |
| there and back, likewise | 1.34; 1.83 | 1.42; 1.86 | 1.64; 1.75 |

## What stands in the way

- **A batch is bound by the daemons' work for each message.** In a profile on a busy machine, before tickets, each daemon spent about 75 us on one: 42 in the kernel, which also plays the switches, and 28 in Weft, with no function above 3%. A rank spent 20 in libweft.
  A message is still four packets and a whole operation, with a plan, a stream and an account. Half of Gloo's time needs several messages in one stream, which was not tried.
- **A ping-pong is bound by hops.** A send succeeds only when the receiver's memory holds it, so its bytes pass rank, daemon, daemon and rank, and the word of that passes back: six hand-overs between processes.
  A round trip took 780 us while those slept, and 370 to 400 once they polled for longer; Gloo takes 300 to 330. The first figure was 16 hops of about 45 us before tickets.
- **Messages of 4 MiB** are copied into shared memory whole before they start, and out after they end. None of these changes touches that, and it was not profiled.

## What the checks found

`weft soak --clients` now gives a fifth of its groups a batch of 40 to 240 messages between two ranks, with one tag or three, and sizes from nothing to 20 packets. Ranks post their receives, ask for some only after more than a timeout, and post one that is never needed. Two planted bugs are caught at seeds 2 and 6.

- At seed 6, a rank that left with a needless receive **from itself** failed its group: the daemon took the receive for the send.
- The first form of tickets for messages counted every message to a peer that knows this rank as accepted. A receiver that had merely not started was then said to have lost its memory. The soak missed that, nine unit tests caught it, and it was on main for 17 minutes because only their neighbours had been run.
- A known issue shrank: a named receive no longer waits behind one whose write is put off.
