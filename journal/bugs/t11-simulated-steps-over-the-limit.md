# T11: simulated steps over 1.3 (open)

> **Bugs of 9d21989: health and steering.** Open: five cases in which a step takes over 1.3.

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

## Worlds 135 and 198

**World 135** takes 1.301, of which no routing can avoid 1.2. Its ring has two streams from leaf1 to leaf0, and one to leaf2. Faults leave the first two only spines 1 and 3, and the third those and half a cable from spine0.
So three streams share two and a half links. The ideal knows only the bottlenecks of single leaves and of pairs, and so misses this one. Weft takes 1.084 times what is possible, headers included.
The ideal was left as it is, since a truer one would loosen every world's limit.

**World 198** once took 21.8 ms to clear a link that corrupts 3% of full packets at 25 Gb/s, on a build between two mends. It now takes 6.4, and 24 other seeds of it take 4.9 to 10.4. That run was not traced.
