# A lost send was dropped in silence if another with its identity was under way

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it (`repro_lost_send_hides_behind_its_identity.py`). A daemon that found an intent took any send of that identity for the same one, whatever its receiver or name.

**Mend.** It compares both. One with another name is listed as a mismatch, which the other's success does not clear. It costs nothing.

**Test.** `test_a_lost_send_is_listed_though_another_resumes_under_its_identity`. It fails without the mend.
