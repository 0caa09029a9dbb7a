# Calls get the link in their order

> **Collectives and clients.** The first of eight buckets ends after 310 us and not 2,227. Sliced all-reduces pay up to 11% in all for it.

**The problem.** A group's calls took turns on the link, burst by burst. So the first of several buckets ended with the last, and nothing that waited for it could overlap the rest.

| option | verdict |
|---|---|
| never send an operation to the back of its group's line | One line. But a message would then wait for all collectives before it, and files for one another, and their progress does not count for it. |
| a line of queues, each with a line of calls | A second level for every burst, where nearly all groups have one queue. |
| **send a whole queue to the back, in its order** | Chosen. A group with one queue pays one comparison. Otherwise at most 16 places are renumbered. |

A call that waits cannot time out, since the progress of those before it already counted for it, here and for peers that ask. One that declines the link holds up nobody.
A call whose plan changes comes back after those behind it, so adding one also puts its queue in order. `tests/unit/node/call_order_test.cc` has all these; three of its five tests failed before.

## What it gains, and costs

Simulated: 256 hosts at 400 Gb/s, placed at random, each of which starts eight all-reduces at once. One seed. Scenarios cannot queue calls, so `JobRunner` was patched to cut a step in eight. Times are of the last host, in us.

| calls | the first: before | after | the last: before | after |
|---|---|---|---|---|
| 6.25 MB, `two-level` | 2,233 | 320 | 2,235 | 2,219 |
| 6.25 MB, `auto` (sliced) | 2,227 | 310 | 2,227 | **2,472** |
| 12.5 MB, `auto`, two steps | 4,310; 4,327 | 549; 571 | 4,334; 4,336 | **4,494; 4,667** |

"At no cost in total" holds for `two-level`, on which it was first tried, and **not for sliced calls**. Those end at uneven intervals (310, 435, 283, 404, 271, 317, 276, 176), and send 1.6% more data.
The guess is that a later call, which gets only what the first leaves on each host, takes some hosts for slow and hands their work over. That was not traced, and no mend was tried.
One to try: a sliced call judges nobody until it is the first of its queue.
