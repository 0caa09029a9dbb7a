# A last acknowledgement behind the opens

> **Bugs of 9d21989: health and steering.** An operation that ended sent it to the back of a choked link's queue.

**How we knew.** Owners now take their inputs directly, so an all-reduce opens more streams. Seed 31006 of the soak then broke *completion*.
host3's cable carried 1.5% of its rate. It had received a message at 15.6 round trips, and had not acknowledged it at 84.8, when the sender gave up.

**Cause.** Acknowledgements have a queue of their own, of stream ids. When an operation ends, its receivers go, so their last acknowledgements were
written out and put at the back of the other queue, behind a dozen opens.

**Mend.** On a backlogged link they join the packets that leave out of turn. There is one for each stream, so they starve nothing, and no packet is added.
Putting all acknowledgements of new data first was not tried: a steady stream of them could keep any other stream from opening.
