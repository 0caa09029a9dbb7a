# A send whose receiver was moved or replaced went on in silence, or was listed under the successor's name

> **Bugs of 0.4.0.**

An outside test of the operator's tools found both.

**Cause.** A sender noticed a new cabling only when another host answered at the number. If the number stayed empty it offered for a day, and kept its identity from being sent again. And a failure was reported by its number alone.

**Mend.** A send fails as soon as its host's plan takes the number from its receiver, and says so. Sending again under the same identity then resumes it. `weft status` shows the receiver as unknown once another host has the number.

**Cost.** None.

**Test.** `test_a_send_that_nobody_waits_for_is_listed_once_its_receiver_has_lost_its_number`, which fails without the mend.
