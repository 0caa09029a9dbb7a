# T8: probes and the slowest host

> **Bugs of 9d21989: health and steering.** Probes took a quarter of one host's link, which alone broke 1.3. A first mend made verdicts too slow.

This was [mended later](../one-budget.md).

**How it shows.** The review of `9d21989` found steps of up to 1.38 at 25 Gb/s, while a link that lost 2% of full packets was being tested.

**The cause.** Full-size probes take a quarter of the prober's link, and a collective waits for its slowest host: 1.04 / 0.75 is 1.39.

**What was tried.** In `Prober::cost_of`, a host that has data to carry gave them only a sixth, which makes 1.25.

- At 25 Gb/s, steps then took at most 1.26. But 3 of 24 seeds of the review's case passed the judge's 20 ms from the onset, and so did two of 76 fresh worlds that keep every limit without it. A seventh gave 1.22, and 5 of 24.
- From 100 Gb/s up it could not be used: the worst of 12 verdicts took 7.4 ms in place of 3.0, and `Health.LostDataHastensTheVerdictOnBitErrors` failed. So short steps there would still reach 1.35.

**Why it was left out.** Where both cannot be had, 1.3 should win. But this mends only the slower links, and it about doubled the drawn worlds that miss a limit, while few of them miss 1.3 without it.
Sharing one test among a leaf's hosts might keep both, and has not been tried.
Nor has a sixth with fewer probes round the control loop, which should be as quick, but would more often blame a link for the prober's own cable.

**The test** is `tests/open_bugs/probes_cost_the_promise.py`, which is expected to fail.
