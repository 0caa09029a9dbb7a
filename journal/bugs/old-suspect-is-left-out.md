# `shrink` left a sound host out for being late many calls before

> **Bugs of 0.4.0.**

**Found by** an outside test of [an earlier mend](restart-at-the-second-timeout.md), which caused it, with `old_suspect_is_left_out.py`. It breaks P114. No release had it.

**How it showed.** Rank 1 was late once, and `shrink` kept all. Twenty calls succeeded. Then a call timed out with a guess about host3, and the next `shrink` left out host1.

**Cause.** A vote with the same `held` as the last, within eight timeouts, passed for a second try at one step. Python's `shrink` always gives 0 by default.

**Mend.** It is no second try once the group has finished any call but its roll call (`Service::first_try`). That does not apply if the ranks have made steps in both groups, since `held` is then exact, and some calls of a step may succeed in each try.

**Cost.** For those who make their own steps of several calls, a guess after a call that succeeded keeps all, as any first guess does.

**Test.** `Votes.OldEvidenceLapsesOnceACallHasSucceededUnlessItWasPartOfTheSameStep`.
