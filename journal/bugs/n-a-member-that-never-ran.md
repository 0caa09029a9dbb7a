# A host that never ran became a member

> **Bugs of 9d21989: the controller and keys.** Members are not taken from a copy with an earlier cabling.

**How it showed.** One host replaced another under its number, while a third was paused. After a restart of the controller the new host counted as a member, so no drain, cabling or rotation was confirmed. A tester of the operator's tools found it in 0.3.0.

**The cause.** Members were merged by number from every copy, even one in whose cabling the number was another host's.

**The fix.** A copy with an earlier cabling gives no members, and ends no doubt about them.

**Test.** `test_an_old_copy_makes_no_member_of_a_numbers_next_host`.

**The cost.** After a lost disk, the list stays in doubt until a host shows a copy with the latest cabling.

**A second tester** found that this doubt could last for ever, since a cabling that is applied in doubt has no copy that is free of it. No order was then confirmed while a planned host had not started.
A copy with an earlier cabling now counts if it ends the doubt (`test_an_apply_leaves_the_members_in_no_lasting_doubt`). Only then can a number's next host still become a member too soon.
