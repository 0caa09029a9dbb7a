# One spine among many

> **Bugs of 9d21989: health and steering.** The one path that worked was found, or asked, too seldom.

**How it showed.** Jobs timed out where one spine of 130 was left, where the others crawled or held packets back, and where the last path lost 60%. The review of `9d21989` and the outside check found it.
`weft soak --survivor` now draws such faults.

| cause | fix | test |
|---|---|---|
| Data tried dead paths one at a time. | The [path search](f17-a-clean-path-unused.md) tries all at once. | `SurvivingPath.IsFoundAmongManyThatDieAtOnce` |
| A late copy of a path check got an answer of its own, which proved only the crawling path. | Such copies are ignored. | `CheckedHost.DoesNotAnswerACopyThatComesLongAfterTheFirst` |
| A path passed path checks and dropped acknowledgements, which are longer. The new soak found this. | Checks that keep recurring are padded. | `CheckedHost.AnswersAtGreaterLengthIfChecksKeepComing` |
| Delays that were measured on a crawling path put off the opens, and the search. The new soak found this. | The search keeps its own time. | `Soak.SearchesForAPathInTimeThoughMeasuredDelaysAreLong` |
| Opens and repeats backed off to about ten tries of data in a timeout. | A stalled sender whose opens get lost asks up to 256 times. | `SurvivingPath.MayLoseMostPackets` |

At a loss of 60% each way, 108 of 200 seeds timed out, and now none does. A loss that is heavy enough will still outlast any timeout.

**The cost.** A sender to a leaf that is cut off sends up to sixteen times as many opens before it gives up.

**What failed.** Asking more often only by a path that is labelled lossy left 10 of the 200. Such a path is often labelled blackholed, and the backoff after fruitless repeats overrode the shorter interval.
