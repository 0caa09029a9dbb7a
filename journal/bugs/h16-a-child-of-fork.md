# H16: a forked child could hang in weft_group_create

> **Bugs of 9d21989: clients and departures.** Every global lock has a fork handler, registered as the library is loaded.

**How it showed.** 8 of 1,195 children hung, when other threads were forming groups at the moment of the fork.

**The cause.** The record of used group ids had a static mutex and no fork handler, so a child inherited it locked.

**The mend.** It has a handler. That, and the one for sockets, are registered as the library is loaded: the guard of a function's static is a lock too, and a child could inherit it likewise.

**Test.** `test_a_child_forms_groups_whatever_its_parents_threads_were_doing` in `tests/system/test_client_limits.py`. Its first form, in Python, passed without the mend,
probably since the threads spent their time waiting for the interpreter. It is now in C. **The cost.** None.

**A second reader** read the mend and ran its tests, and found no fault. It was not attacked in any other way.
