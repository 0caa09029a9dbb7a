# `weft init` wrote a loopback address for the machine that it ran on

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_init_writes_a_loopback_address_for_its_own_machine.py`.

**The cause.** Debian's `/etc/hosts` gives a machine's own name 127.0.1.1.

**The mend.** A loopback address among real ones is refused, in a list of machines and in a plan.

**The cost.** None.

**The test.** `test_a_loopback_address_among_real_ones_is_refused` and `test_a_line_of_a_plan_that_would_be_misread_is_refused`.
