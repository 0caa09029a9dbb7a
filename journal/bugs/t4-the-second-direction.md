# T4: the second direction of a lossy cable

> **Bugs of 9d21989: health and steering.** Data avoids a direction that is in doubt. Open: where another lossy link explains its losses.

**How it showed.** In the review of `9d21989`, data stayed on a cable that lost 2% both ways for up to 18 ms after the first verdict. On slow links it stays for seconds.

**The cause.** The second direction needs proof of its own, from detours. At 25 Gb/s full-size probes meet about one loss in a millisecond.

**The fix.** If the reverse of a lossy link has lost data, the prober tests it at once. If 4 ms, less three round trips, pass without an answer, it announces that direction as *in doubt*.
Data avoids it while another path is left, and nobody is told that it has failed. The doubt is a flag in the lossy direction's state, so it ends with that state, and any host whose turn it is to probe takes the test over.

A loss is reported against every link of its path, so lost data counts only if:

- the path's other link has not since been found faulty. A later verdict on it ends the doubt.
- it is heavy, or at least a quarter of what the lossy direction lost. A faint loss elsewhere would take long to be found.

On 60 seeds the last packet leaves at most 3.8 ms after the verdict, where it was 12.3.
In 100 fresh fabrics of 40 Mb/s to 10 Gb/s, with up to two more lossy links, data stayed for over 5 ms in 7, against 54. All seven were at 40 Mb/s, where a packet takes 0.8 ms at each hop, and the longest took 13 ms.
Of 200 more whose links lose one way only, 19 had a step over 1.3, against 20.

**The tests** are `LinkTrouble.DataLeavesBothDirectionsOfALossyCableWithin5MsOfTheFirstVerdict`, `...OnSlowLinksToo`, `...TheSoundDirectionOfALossyCableStaysInUse`,
`...LossesThatAnotherLinkCausesIdleNoSoundOne` and `Paths.AvoidALinkThatIsInDoubtUntilItIsCleared`.

**The cost.** After such a verdict the prober sends up to 4,000 more probes. A sound direction can be out of use until up to 400 are back, if another lossy link on its paths is not yet known.
During an upgrade, a host of 0.3.1 ignores the doubt and passes it on as "spares small packets".

**What failed.** To fail the second direction because its data was still being lost could blame a sound one.
To doubt the reverse of every lossy link broke 1.3 under a loss in one direction, as a tester found: on slow links 400 probes take seconds.
To ask for any report of lost data mended that for one lossy link, but a second tester drew three. At 40 Mb/s a dozen steps in a row took 1.6 in 5 of 9 runs, and that form was undone.
With the first rule above those runs were clean, but 2 of 560 drawn fabrics still idled a sound link. The second rule, and a shorter test after a heavy loss, mended those.

**Still open.** A second direction that has lost little data, or only data that another lossy link explains, waits for its own verdict: `tests/open_bugs/second_direction_stays_in_use.py`.

**Bursts.** With bursts of 20 us both ways, in 80 drawn fabrics of 12 hosts, data stayed for over 5 ms in 24 at 0.3.2. The 400 probes that clear the second direction take a fraction of a millisecond on a fast link, and fit between two bursts.
Now the test lasts 20 ms if the prober has met a burst. That leaves 3 of those 80, and 4 of 80 others that were not debugged on, against 13. With bursts in one direction no sound link was blamed in 80 runs, and steps took as long as before.
To keep probing at full pace for all that time put off the verdict in world 53, from 1.3 ms to 10. So a test that has had its 400 probes back asks for no more until the doubt begins.
The first form crashed a host that took over a doubt, since it asked a detector that was not yet made. The test is `LinkTrouble.DataLeavesBothDirectionsWithin5MsIfTheyLoseInBursts`.

**That brought a bug,** which a second tester found before the release. A heavy steady loss also takes three probes in a row, which counted as a burst. If a gray link had put the sound reverse in doubt, it was idle for 20 ms, and steps took up to 2.2 in place of 1.2.
With two links that lose one way and a gray cable, at 100 Gb/s, 13 of 100 drawn runs had a step over 1.3, against 4 before. A bound on the measured loss did not help, since probes from before the fault dilute it.
Now the long test also needs a lull: 64 returns in a row after the burst. That leaves 4 of those 100. Of 100 cables with bursts of 20 to 100 us, data stayed too long on 11, against 10 without the lull and 45 without the long test.
The test is `LinkTrouble.AHeavySteadyLossDoesNotIdleItsReverseToWaitForBursts`. **The cost that remains:** real bursts in one direction can idle the sound reverse for 20 ms, if a gray link takes some of its data.

## Lucky probes cleared it

**How it showed.** An outside test's 60 seeds had all kept the 5 ms in 0.3. In 0.4 two took 6.3 and 11.6 ms.

**The cause.** In both, probes cleared the second direction while it went on losing data. In one the first verdict had put the loss of 2% at over 6%, so 247 returns sufficed. In the other, 195 of the 400 returns came before that verdict, and were the very luck that had made the other direction first.
We did not bisect. By reading, those rules are older, and 0.4 only drew other probes.

**The mend.** Once four more packets of data have been lost that no other link explains, it takes 800 returns in a row. All 60 seeds keep the 5 ms, and the two are in the first test above.

**The cost.** A sound direction beside a lossy link that is not yet known can be idle for twice as many probes, or until that link is found.

## A first burst has no lull

The script's one seed had come to pass, as did 80 others of its scenario, so it now draws bursts. Data stays for 5.3 to 8.3 ms on 5 of 299 seeds.
In four of them the verdict came within the first bursts, before the prober had met a lull. So the test was the short one, and 400 returns between two bursts ended it.

| tried, and not kept | those five | the price |
|---|---|---|
| count any lost data once a burst was met | all still miss | not measured |
| doubt the reverse of every link that has had a lull | all still miss | with bursts one way, 10 of 16 runs take 1.6 for 1.1 |
| keep the test after any burst, and doubt if heavy loss of data goes on | one still misses | beside gray and heavily lossy links, 5 of 60 runs take 2.2, where none was over 1.3 |

The last brings back the bug of the heavy steady loss. By 4 ms, neither probes nor lost data tell the two cases apart.
