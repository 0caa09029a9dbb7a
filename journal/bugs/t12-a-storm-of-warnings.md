# T12: a stalled group's warnings flooded the fabric

> **Bugs of 9d21989: the transport.** A host forgot that it had warned, and warned again without end.

**How it showed.** Once more than 32 hosts held a group up, each witness warned the whole group again at every timer, and another job's steps took seven times as long.

**Cause.** A host looked for its own last warning among the latest 32 that it had heard, from which the others' had pushed it out.

**Fix.** It looks at what it has said.

**Test.** `Warnings.AHostWarnsOnceHoweverManyOthersDo`.

**Cost.** None.

**A second reader** read the change and found no fault in it.
