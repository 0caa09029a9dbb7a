# An acknowledgement that nobody got put off a timeout

> **Bugs of 9d21989: health and steering.** A woken host counted its timeout from an acknowledgement that nobody got.

**The problem.** Seed 4410032763 broke "nothing hangs". A host woke from a long pause behind a dead cable, and read data from its socket. It held the acknowledgement for 19 round trips while it tried to catch up on failed links.
Its leaving then counted as progress, by a rule that was made for choked cables (seed 37747), where no query can get out to ask.

**The mend.** That rule now holds only while control packets are backlogged. Otherwise queries leave, and the sender's answer says whether it has advanced.
In `DarkLink.MakesNoProgressByALateAcknowledgement`, a timeout of 1.2 s took 1.31 s before. Seed 37747 still passed.

**What is left.** A cable that is both choked and dead: in seed 441759383 an acknowledgement left 14 round trips late, into a paused leaf. The host cannot tell that from one that arrived.
