# A replaced host passed for its successor

> **Bugs of 9d21989: the controller and keys.** A host says who it is, and the controller names one that is not who the cabling says.

**How it showed.** A host was replaced under its number, and its daemon came back with the old file. `weft status` said that all hosts answered, while every file for the new host was refused. A tester of the operator's tools found it in 0.3.0.

**The cause.** An answer had only the host's number.

**The fix.** It now has the host's key too. Another host is not admitted, and is named as a mismatch.

**Test.** `test_a_daemon_with_an_old_cabling_does_not_pass_for_its_successor`.

**The cost.** One more field in an answer. A daemon of an earlier release is believed as before.
