# A crawling link readmitted

> **Bugs of 9d21989: health and steering.** A link that still crawled passed its probation.

**How it showed.** A link at 5% was called healthy within 8 s if its leaf stalled for 80 ms four times a second. And one that had been called blackholed came back, however slow it was.

**The causes.** A stall bunches a train up, and one quick train ended the measurement. The probation of a blackholed or lossy link measured no rate at all.

**The fix.** No stall can shorten a train's whole trip. So on a cable that is known to be slow, a quicker train is believed at once only if its trip was too short for the known rate.
Otherwise six are ignored on each loop. With the stalls the link now stayed out for all of 60 s. And every probation of a failed link ends with a train: a link that crawls is marked too slow instead.

**The tests** are `RateMeter.TrainsThatStallsHaveBunchedUp...` and `LinkTrouble.ABlackholedLinkThatComesBackCrawlingStaysOut`.

**The cost.** A healed link returns one train later, and one that was slow up to six. Seven bunched trains in a row would still clear a crawling link. If the other direction is known
to crawl at the same rate, the last train shows nothing new, and a blackholed link still passes.

**A second reader** read the change and found no fault. Switching it off changed nothing in drawn worlds 6 and 11.
