# N: one slow detour

> **Bugs of 9d21989: plans and groups.** A link was called slow for what one detour showed.

**How it showed.** In seed 1233 of `weft soak --mixed`, a link that lost 30% of its packets was called too slow. Its other direction did crawl, and so did a third link.

**The cause.** Each direction of a slow cable is measured by detours. The lossy one lost its trains on two, and the third crossed that third link. One train was taken as enough.

**The fix.** Measuring goes on, up to the same twelve rounds as when no train returns, until a direction that looks slow has been measured by two detours. If it has not, and the other
direction has and explains the cable's rate, it gets no verdict. Two detours that cross the same slow link can still mislead.

**The test.** `slow_detour_test.cc` has the seed.

**The cost.** Where detours lose trains, the verdict on a slow cable can take four times as many rounds. That was not measured.
