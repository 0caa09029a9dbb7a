# A receiver's places are lent, not given

> **State and trust.** A dead sender kept every place, and "busy" counted as progress.

**The problem.** A host receives 1,024 files at once, and answers "busy" to the rest. A dead sender's transfers
kept their places for their own timeout, which was an hour, and the next sender counted "busy" as progress.
Its send, with a timeout of 2 s, was still pending after 30.

These are two defects. If "busy" were simply no progress, the send would fail although a path exists, and
2,048 hosts that write a checkpoint to one would time out while it works at full speed.

**Waiting.** "Busy" carries a counter of the receiver's work, and is progress only if that has grown. This is the
rule for operations in a queue.

**Places.** A transfer is rebuilt from its journal by its next offer, so taking its place away costs at most the
bytes of one sync.

| who loses a place | why not, or why |
|---|---|
| Any transfer after a second without offers | On a choked link live ones would be dropped too, though nobody wants the place. |
| On demand, one whose sender has missed four offers | Built first. It leaves a sender whose source hangs, and one that keeps all places for hours. |
| That, or one of the sender with the most | Built next. Soak seed 2491 then timed out behind transfers that had failed and were lingering, and a unit test behind ones that were saved. |
| **One that has ended, or has had no bytes for a quarter of the newcomer's timeout, or else one of the sender with the most** | It asks what the newcomer needs to know, and no longer why a transfer stands still. |

A transfer that waits for the receiver's own disk keeps its place, since another would do no better. Getting a
place *back* is not progress: two stalled senders could otherwise keep each other alive by taking turns.

Questions and cancellations used to need a place as well, so an operator could not cancel the transfers that
were in the way. They now have places of their own.

The limit became a setting so that the soak can run with two to four places. With 1,024 it had never met one.
