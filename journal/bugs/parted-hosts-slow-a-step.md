# An all-reduce among hosts with no plane in common takes over 1.3 times its ideal

> **Bugs of 0.4.0.**

It is one of [the steps over the limit](t11-simulated-steps-over-the-limit.md), and is **open**.

**How it shows.** In simulation, of five hosts on two planes, two have lost one port and two the other, so only the last reaches all. 64 MiB then take 1.58 times the ideal, and 1.07 if only one host has lost a port. No cause is recorded.

**Test.** `tests/open_bugs/parted_hosts_slow_a_step.py`, expected to fail.
