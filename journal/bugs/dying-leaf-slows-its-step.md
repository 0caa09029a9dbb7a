# The step in which a leaf dies takes over 1.3 times its ideal

> **Bugs of 0.4.0.**

It is what [a mend for longer steps](../two-planes-across-machines.md) left. It breaks P95, and is **open**.

**How it shows.** A leaf of one of two planes dies during a short all-reduce. That step takes up to 1.5 in simulation, and 1.6 across machines. The next is within the limit.

**Test.** `tests/open_bugs/dying_leaf_slows_its_step.py`, expected to fail.
