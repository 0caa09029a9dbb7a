# A standby with a wrong salt took the lead, and kept it

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_standby_with_a_wrong_salt_keeps_the_lead.py`.

**The cause.** A leader gave way only if no host answered, and the host on its own machine did. No release had this bug.

**The mend.** It [may not publish](wrong-salt-beside-the-controller-brings-an-older-file-back.md), and a leader that may not gives way after 5 s.

**The cost.** Joins and drains wait for those 5 s.

**The test.** `test_a_standby_with_a_wrong_salt_gives_way_though_a_host_answers_it`, in `tests/system/test_wrong_files.py`.
