# An all-reduce times out if no one host reaches all the others

> **Bugs of 0.4.0.**

It is what [a mend for parted hosts](hosts-apart-are-not-all-named.md) left, and is **open**.

**How it shows.** In simulation, five hosts have two of six planes each, in a chain, so that only neighbours reach each other. Their all-reduce times out. It completes if one host keeps all its ports.

**Cause.** A plan for parted hosts needs a host that reaches all.

**Test.** `tests/open_bugs/no_host_joins_the_planes.py`, expected to fail.
