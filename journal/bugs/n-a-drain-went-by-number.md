# A drain passed to another spine

> **Bugs of 9d21989: the controller and keys.** Drains follow their switches through a change of cabling.

**How it showed.** An `apply` gave a drained spine another number, and its number to a new spine. The drained one carried half of the traffic, and the new one none. A tester of the operator's tools found it in 0.3.0.

**The cause.** Drains were kept if their numbers were still in use.

**The fix.** A drain follows its switch's name. It stays with the number only if the name has gone and a new one has its place, which may be a renaming. The check for a last path uses the drains as they will be.

**Test.** `test_a_drain_follows_its_spine_to_another_number`.

**The cost.** None.
