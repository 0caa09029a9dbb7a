# Two controllers with different etcds both led, and one lifted a confirmed drain

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, by replacing etcd and restarting the controllers in turn.

**The cause.** A leader gave all the orders of its term again over whatever it learnt later, and no command looked for a second leader.

**The mend.** It does so only until every member has been heard, after which stamps decide. `weft status` names two leaders, and the commands give no order beside them.

**The cost.** An order asks each controller first, which takes 2 s for one that is paused.

**The tests.** `TwoLeadersWithStoresOfTheirOwnUndoNoOrderOfEachOther`, which failed before, and `test_two_leaders_are_named_and_given_no_order`.
