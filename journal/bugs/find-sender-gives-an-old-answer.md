# weft_find_sender named a rank seconds after it had aborted the group

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the client found it, with `repro_find_sender_gives_an_old_answer.py`. An earlier poll had left its question behind.

**The cause.** A late answer was trusted whatever its age.

**The mend.** A call asks again, and gives the old answer only if its limit passes first.

**The cost.** None.

**The test.** `test_a_late_answer_does_not_hide_a_failure`.
