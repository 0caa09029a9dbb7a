# An empty step succeeds where the others are told that their root is lost

> **Bugs of 0.4.0.**

**Found by** an outside check of clients' records. It breaks P244 and P129, and takes a caller's mistake.

**How it showed.** One rank made a step that broadcast from a lost rank, and another a step of no calls. The first got `WEFT_PEER_LOST`, and the second `WEFT_OK`. Neither has a wrong result, and both can go on.

**Cause.** What is left of a step whose root is lost has no calls, so the two agree.

**What was tried first.** Both mends made the two steps disagree, and both were undone.

| mend | why it failed |
|---|---|
| The step whose root is lost passes a barrier of its own, in place of its calls. | It no longer holds its results at once, and `test_a_repeated_step_whose_root_is_lost_costs_no_rank` lost a rank. There the ranks call in turns, each for less time than the others take to come. A step with calls loses that rank too. |
| The empty step passes such a barrier. | It then waits where it did not. In `test_the_last_step_stands_although_most_have_left`, two hosts cannot reach each other, and the other two no longer ended their step. |

Another label on the closing barrier would not do, by reading: both ranks hold their results by then, so the vote finds that the step stands. The vote would have to carry which kind of step each rank holds.

**Mend.** The vote carries that in the number that it has already. An empty step counts as two, and its barrier has a label of its own. Beside a failed step that barrier fails, and the vote finds one step held, not two: the empty step then gets `WEFT_MISMATCH`.
Both kinds still hold their results at once, so neither waits longer, and no packet changes. Counting every step as two, and a failed one as one, was rejected: `shrink` returns that number.

**Test.** `test_a_step_of_no_calls_fails_beside_one_that_fails`, whose four cases fail without the mend.
