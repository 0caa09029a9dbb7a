# A new fabric obeyed the last one

> **Bugs of 9d21989: the controller and keys.** A saved config names its fabric.

**How it showed.** `weft up` made a new fabric in the directory of one that had had a cabling applied and a spine drained. The new one ran on that cabling and those drains, and showed no problem. A tester of the operator's tools found it in 0.3.0.

**The cause.** The nodes' records stayed, every grid has the same origin, and drains were taken from any origin.

**The fix.** A record has a digest of the fabric's salt, and another fabric's counts as none. The key was rejected for this, since it can be replaced by hand. Removing the records when a fabric is made would miss other machines.

**Test.** `test_a_new_fabric_obeys_nothing_that_the_last_left_on_its_disks`.

**The cost.** One more field in the record, which earlier releases pass over. A record of theirs, or of a node without `salt`, is believed as before.
