# T18: verdicts among many faults

> **Bugs of 9d21989: health and steering.** Open: a blackhole can go without a verdict, and the sound direction be blamed.

**Open.** The main causes are traced. A mend was tried, and left out.

**How it showed.** `weft soak --survivor` skipped the checkers of verdicts. A second reader turned them on, for seeds 1 to 1,000 at `d1374c0`.

- In 31 seeds a blackhole or a wrong MTU swallowed data, and its path had no verdict 3,000 round trips after the work had ended. Most also have links that crawl or delay packets, as in 217, 351 and 736.
- In about 1% the sound direction of a faulty cable was blamed, although a loop that can tell the two apart was sound, as in 324, 402 and 742.

All their transfers completed, and no cable was blamed that had no fault in either direction.

Of seeds 1,001 to 2,500 at `a429a1d`, three fail even without `--exact-verdicts`. The checkers were left as they are.

- In 1296 a link that has healed is still called blackholed 3,000 round trips later. Its leaf's other uplinks are all broken.
- In 2159 a link is called blackholed 398 round trips after its cable's only fault, which was in the other direction, has ended.
- In 1231 a link is called blackholed that delays packets by just under the ten round trips that should be borne.

**The causes.**

- A direction fails once 4, 8 or 16 of its detours have each lost a probe. Among many faults all of those can be broken elsewhere, while a later one is sound.
- A rate is measured on as few as three detours, so the sound direction of a crawling cable can likewise be called too slow.
- A detour that comes late, by a link elsewhere that crawls or delays, makes the monitor wait that long for all its probes. Lost ones then fill the window, and each late small probe throws away what the full-size ones had shown.

**What was tried.** While the cable's own loop lost heavily, every detour had to lose before a direction was blamed. And while that loop lost all probes of one size or none, a late detour restarted only its own count, and only the verdict waited longer.
Of seeds 1 to 990, 24 then failed in place of 40. Missing verdicts fell from 33 to 17, but wrong blame only from 5 to 4. Of 100 drawn worlds the same one missed a limit as before.

- To ask for every detour whenever the *detours* lost heavily delayed the verdict on a loss of 2% beside a blackhole, and `LinkTrouble.AVerySlowLinkDoesNotHideALossyOne` failed.
- To use all detours from the start spread a burst of loss over too many, and world 820029 missed its 5 ms. The usual ones must come first.

**Why it was left out.** Seed 217 then failed even without `--exact-verdicts`: a link of the only sound spine was called blackholed 106 round trips after it had healed, and stayed out of use.
The verdict's longer wait is the likely cause, but that was not traced. The rule about every detour was not tested alone in its last form.

**The test** is `tests/open_bugs/verdicts_among_many_faults.py`. Once it passes, `--exact-verdicts` should become the rule, and the flag go.
