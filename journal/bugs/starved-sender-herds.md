# A sender that is short of CPU puts over 40% of its data on one of four equal spines

> **Bugs of 0.4.0.**

**Found by** [the outside check](../the-outside-check.md). It breaks P11, and is **open**.

**How it showed.** Under a load of 70 to 170 on 32 cores, one spine took over 40% in 7 runs of 18.

**Cause.** It was not traced. There is [a lead](t2-stamps-before-the-sort.md): where the processor is slower than the link, a batch's later packets leave after their stamps.

**Test.** `tests/open_bugs/starved_sender_herds.py`, expected to fail. It needs root, and may pass.
