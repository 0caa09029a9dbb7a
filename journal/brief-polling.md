# Polling in small operations

> **The two drivers.** A daemon polls just after a request, and only while that pays.

**The problem.** On a VM of AMD cores, an all-reduce of 8 bytes took 0.36 to 0.44 ms, and Gloo's 0.24 to 0.31. Bare sockets that never sleep take 0.01.

| option | verdict |
|---|---|
| poll after any packet | A paced stream would keep a core busy. In a large operation it [gained nothing](fewer-passes.md#what-each-change-gives). |
| **poll for up to 100 us at a time, shortly after a client's request** | Chosen. An idle daemon gets no requests, so it never polls. |

The loop yields between looks, since the rank may need the same core. A thread that yields to a busy one loses a whole time slice, where a sleeper would have been woken first.
So `PollBudget` counts polls that find nothing or overrun. After four's worth it rests for 200 times what the last one wasted, which keeps the waste under 1%.

**The gain.** 8 bytes then took 0.15 to 0.21 ms, and 64 KiB went from 0.48 to 0.59 down to 0.25 to 0.35 (three runs in turn, on one core and on two). The new tags and sums came with it, and matter little at 8 bytes.
What remained was 4.3 messages an operation, at about 5 us of the kernel's time each. Side lanes do not poll.
