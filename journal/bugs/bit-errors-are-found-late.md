# Bit errors are at times found late

> **Bugs of 0.4.0.**

It is a part of T15 that [tighter checks of the soak](../the-soaks-excuses.md) left, and is **open**.

**How it shows.** In simulation at 25 Gb/s, bit errors take 2% of full packets, and spare small ones. On one seed in 10 to 40 the link stays in use for over 20 ms. One takes 25.1 ms, and 2.7 if packets of all sizes are lost.

**Test.** `tests/open_bugs/bit_errors_are_found_late.py`, expected to fail.
