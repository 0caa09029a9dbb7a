# T4: the second direction of a lossy cable (open)

**How it shows.** In the review of `9d21989`, data stayed on a cable that lost 2% both ways for up to 18 ms after the first verdict.

**The cause.** The second direction needs proof of its own, from detours. At 25 Gb/s full-size probes meet about one loss in a millisecond.

**What we tried.** The prober tested the reverse of a lossy link at once, and after 4 ms without an answer announced it as *in doubt*. Data avoided it, and nobody was told that it had failed.
On 60 seeds the last packet then left at most 3.8 ms after the verdict, where it was 12.3. To fail that direction outright, because its data was still being lost, could blame a sound one.

**Why it was undone.** A tester found that it broke 1.3 under a loss in one direction: a sound reverse stays idle until 400 probes have cleared it, which takes seconds on slow links.
Asking for a report of lost data on the reverse mended that for one lossy link. A second tester then drew two or three. On real processes at 40 Mb/s a dozen steps in a row took 1.6 in 5 of 9 runs,
and in none of 8 without doubts. A loss is reported against every link of its path, so another lossy link probably supplies the report. That is worse than the bug.

**What to try next.** Count only reports whose path has no link that is known to be lossy, and doubt nothing where a round trip is too long for 5 ms to be kept anyway.

**Test.** `tests/open_bugs/second_direction_stays_in_use.py`, which is expected to fail.
