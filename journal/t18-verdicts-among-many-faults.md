# T18: verdicts among many faults

**Open.** No mend has been tried, and the causes are not traced.

**How it showed.** `weft soak --survivor` skipped the checkers of verdicts. A second reader turned them on, for seeds 1 to 1,000 at `d1374c0`.

- In 31 seeds a blackhole or a wrong MTU swallowed data, and its path had no verdict 3,000 round trips after the work had ended. Most also have links that crawl or delay packets, as in 217, 351 and 736.
- In about 1% the sound direction of a faulty cable was blamed, although a loop that can tell the two apart was sound, as in 324, 402 and 742.

All their transfers completed, and no cable was blamed that had no fault in either direction.

Of seeds 1,001 to 2,500 at `a429a1d`, three fail even without `--exact-verdicts`. The checkers were left as they are.

- In 1296 a link that has healed is still called blackholed 3,000 round trips later. Its leaf's other uplinks are all broken.
- In 2159 a link is called blackholed 398 round trips after its cable's only fault, which was in the other direction, has ended.
- In 1231 a link is called blackholed that delays packets by just under the ten round trips that should be borne.

**The test** is `tests/open_bugs/verdicts_among_many_faults.py`. Once it passes, `--exact-verdicts` should become the rule, and the flag go.
