# Four things that the soak did not check

> **Proof.** Three excuses were taken from the soak's checkers, and a loss of 2% is now checked.

**How it showed.** The review of 9d21989 read the checkers, and listed these among the reasons why the tests had missed its bugs.

| checker | before | now |
|---|---|---|
| *healing* | excused a sound link whose reverse is dead | asks for it back if any sound loop crosses it |
| *reaction*, *just blame* | excused for ever a link that a cabling once lacked | excuse it only until all hosts have the last cabling |
| *detection* | never checked a loss of 2% | asks for a verdict once such a link has lost 20 packets of data. `weft soak --lossy` draws one, and a message long enough |

**What they found.** Nothing in 33,000 of the usual seeds. Of 2,500 with `--lossy`, three fail: 312, 472 and 1995. In each, bit errors take 2% of packets that hold only 512 bytes.
Small probes then lose 0.4%, which passes for the whole fault, and the link is called gray or nothing. That was open, as a part of T15. For a while it showed on none of the first 2,820 seeds of `--lossy`, though no mend was aimed at it. Seed 312 [fails again](checks-of-0.4.1.md#fresh-seeds), and the tier `soak` leaves it out.
Late verdicts on bit errors in full-size packets are still open: `tests/open_bugs/bit_errors_are_found_late.py`.
Raising the loss that small probes must show, in proportion to their size, mended two of the seeds or one, by the factor chosen. That was taken for chance, and not kept.

With `--survivor`, the stricter *healing* fails 2 seeds of 320, as [T18](bugs/t18-verdicts-among-many-faults.md) describes. So there it applies only with `--exact-verdicts`, and otherwise stays as it was.

**A wrong guess.** *Detection* first counted every loss, and failed 9 seeds of 400. In most, a host's own cable was still held out after a fault.
A host reports no loss on a path that it knows to be faulty, so those losses are not counted. The price is that a second fault on such a path is found later, or by other hosts.

**The test** is `Soak.FindsALinkThatLosesOnePacketInFifty`.
