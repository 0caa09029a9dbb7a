# T8: probes and the slowest host (mended below 100 Gb/s)

**How it showed.** The review of `9d21989` found steps of up to 1.38 at 25 Gb/s, while a link that lost 2% of full packets was being tested.

**The cause.** Full-size probes took a quarter of the prober's link, and a collective waits for its slowest host: 1.04 / 0.75 is 1.39.

**The fix.** Below 100 Gb/s, a host that has data to carry gives them a sixth, which makes 1.25. An idle host still gives a quarter.

**The test** is `Performance.AHostThatProbesDoesNotHoldUpTheStep`. Two of its four seeds took 1.33 and 1.36.

**The cost.** On slow links such a loss is found later. In the review's case, 3 of 24 seeds now pass the judge's 20 ms from the onset. So do two of 76 fresh worlds, both at 25 Gb/s, which 0.3.1 keeps. The brief promises 1.3 and no time for finding a fault, so 1.3 wins.
A seventh gave steps of 1.22, and 5 of 24 over 20 ms. Sharing one test among a leaf's hosts might keep both, and has not been tried.

**Still open.** From 100 Gb/s up, probes still take a quarter for the 1 to 3 ms of a test, and a step as short as that can miss 1.3 (`tests/open_bugs/probes_slow_a_short_step.py`).
With a sixth there, the worst of 12 verdicts took 7.4 ms in place of 3.0, and `Health.LostDataHastensTheVerdictOnBitErrors` failed.
