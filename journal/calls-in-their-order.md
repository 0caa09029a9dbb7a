# Calls get the link in their order

> **Collectives and clients.** The first of eight buckets ends after 310 us and not 2,227. A sliced all-reduce hands no work over while it waits behind another.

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

"At no cost in total" holds for `two-level`, on which it was first tried, and at first **not for sliced calls**. Those ended at uneven intervals (310, 435, 283, 404, 271, 317, 276, 176), and sent 1.6% more data.
A later call gets only what the first leaves on each host, so it took some hosts for slow and handed their work over.

| the last of eight sliced calls ends, in us | 6.25 MB | 12.5 MB, on another seed |
|---|---|---|
| as above | 2,470 | |
| no call ever hands over | 2,230 | |
| none does while an earlier call is under way | 2,250 | 4,390 |
| **and it forgets the paces that it hears meanwhile** | 2,240 | 4,270 |
| it ignores all reports meanwhile | 2,200 | 4,260 |

The last is quickest. But deputies that wait for a slow host write no more records, so that host might never hear of them. Queued calls were not timed beside a slow host.
