# T11: simulated steps over 1.3 (open)

The review of `9d21989` listed the first four cases, and a second reader found the fifth.

| case | where it stands |
|---|---|
| cables that lose 0.3%, under short steps | No mend was aimed at it. At 0.3.2, 5 of 61 seeds of `sim-faint-loss` take 1.30 to 1.33. |
| one or two paths in use | Not tried. |
| shallow buffers | Not tried. [The caps](t7-a-link-that-foreign-traffic-fills.md) add up to 0.07. |
| the step in which a cable slows | Not tried. |
| halving-doubling over a leaf that has lost links | A cost of [T1's mend](t1-contenders-of-a-leaf.md), of which 0.3.2 took most back. |

Of 1,000 fresh worlds at 0.3.2, six had such a step: numbers 820589, 820625, 820648, 820830, 820877 and 820952, the worst 1.6.

**Tests.** `steps_miss_their_ideal.py` and `small_windows_slow_a_step.py` in `tests/open_bugs`, which are expected to fail.
