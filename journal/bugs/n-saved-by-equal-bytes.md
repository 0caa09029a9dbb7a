# An earlier send replaced a later one's confirmed file

> **Bugs of 9d21989: the controller and keys.** A send that was saved by finding its bytes under the name kept no earlier send out.

**How it showed.** Three sends to one name, with contents A, B and A, timed out in turn, and the receiver restarted after the second and the third. They were tried again in the order first, third, second.
All succeeded, and the name held B. A tester of the core found it in 0.3.0.

**The cause.** The third could not prove that it came after the first, so it might not take the name. It then found its own bytes there, and was called saved. The name's note still had the first's turn, which the second follows.

**The fix.** Such a send now takes the name's lock and looks at the note. If it is known to be the later, it writes its turn there. If it is known to be the earlier, or had announced itself, the note already protects it.
Otherwise it is refused, as it would be with other bytes. Writing its turn regardless was rejected: were it the earlier after all, a send between the two could replace the later one's file.

**Test.** `FileOrder.ItHoldsForASendThatFindsItsBytesUnderTheName`, with the bytes put there by a send and by another program.

**The cost.** One more job on the disk for such a send, and a refusal where the order cannot be proved. No format changed.

**A second tester** found the lock taken too late. While the later send hashed bytes that another program had put under the name, they were moved away, the earlier send took the name, and both were called saved.
The lock is now held from before the file is opened (`ItHoldsIfEqualBytesAreConsumedWhileTheLaterSendHashesThem`), so other sends to that name wait for the hashing.
