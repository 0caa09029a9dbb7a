# A rebuilt controller took the fabric for new

> **Bugs of 9d21989: the controller and keys.** Commands remove `new-fabric` from their own copy of the directory.

**How it showed.** A machine with the controller and one host was set up again as docs/service.md says, while the other hosts were paused. Drains were confirmed without them, and files for them were refused. A tester of the operator's tools found it in 0.3.0.

**The cause.** The install copies `new-fabric`, which the controller removed only from its own copy.

**The fix.** Any command that finds a controller serving removes the file from its directory, and the install ends with one.

**Test.** `test_an_operators_copy_stops_calling_the_fabric_new`.

**The cost.** None. A copy in which no command is ever run keeps the file, and no controller could tell that from a new fabric.
