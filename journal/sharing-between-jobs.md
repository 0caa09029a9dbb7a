# Sharing a receiver's link between jobs

> **Placing packets.** Several messages to one host yield to a wide all-reduce, which then takes 1.24 of its ideal in place of 2.38. The messages pay for it.

## The problem

Windows give each sender an equal part of a link. In `sim-hot-experts` about 130 hosts send messages to the most popular one, and 30 send it their parts of an all-reduce. All 256 then wait for that host.

## The options

Simulated, on seed 1. The scenario has two all-reduces, one after the other, beside one batch of messages. The trials are switches in da040010.

| | the worse all-reduce, over its ideal | the messages | both all-reduces end, in ms | the messages end |
|---|---|---|---|---|
| by head count, as before | 2.38 | 1.65 | 3.44 | 2.26 |
| windows equal by job | 2.25 | 1.67 | 3.32 | 2.29 |
| the same, with messages counting 0.3 | 1.54 | 2.47 | 2.75 | 3.39 |
| messages paced to half of the link | 1.77 | 2.24 | 2.98 | 3.07 |
| to a fifth | 1.35 | 2.54 | 2.56 | 3.48 |
| each with a weight of 1 | 1.22 | 2.68 | 2.38 | 3.67 |
| **to a tenth, by the receiver alone** | **1.23** | **2.71** | 2.42 | 3.71 |

On four fresh seeds the last takes 1.24 to 1.25, and 2.45 to 2.64. The limits are 1.3 and 3.0. The aims of 1.2 and 2.0 are missed: the popular host's link needs 1.37 ms for its messages, and gives them a tenth for 2.4 ms.

**No way is best for everybody.** With one all-reduce and one batch, the all-reduce ends after 1.23 ms in place of 2.37, and the messages after 2.59 in place of 2.26. A step that needs both is thus 9% slower.
Halves end all the work soonest, but miss the all-reduce's promise by far. We kept the promise. A group whose messages are the more urgent can be given a greater weight.

## The rule, and wrong guesses

A message is an operation between two hosts. An operation is wide if it takes turns and has 32 incoming streams or more. While one is arriving, two or more messages of its weight are paced, as lighter groups already were.

- We first had messages yield to every collective, as one sender among its senders. Beside a ring, the shuffle of `sim-tenants` went from 1.40 to 3.06. That scenario is now unchanged.
- We then told a wide operation by how many hosts were sending. That count falls between blocks, and messages took the link back each time: 1.34 to 1.41.
- Messages may use what the all-reduce leaves, but at its start it leaves much only because they crowd it out at its senders. Three periods without that allowance took 1.27 to 1.22.
- Counting a sender's messages as one group gained about as much, 1.27 to 1.24. It would change what weights mean between groups of two, so it was left out.

An all-to-all is one collective, and still shares by head count.

## The checkpoint misses its limit

`sim-checkpoint` is unchanged: 1.25 for the all-reduce, and 2.27 for the checkpoint against a limit of 2.2. Its host's link carries the checkpoint's 60 MB in 2.72 ms, which is 44% of it, and its senders wait for their windows 87% of the time.
With windows equal by job, the checkpoint took 1.29 and the all-reduce 1.88. Shares in between were not tried. [Slices](sliced-all-reduce.md) would have to bring that host 5 MB less.
