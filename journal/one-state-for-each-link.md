# One state for each link

> **Placing packets.** Failure detection written again round one table of phases: what was deleted, why lossy links were found late, and why one size of probe lost.

**The problem.** At `8f8b5cc` failure detection had about 30 mechanisms, each added for a seed of the soak, and a link's state was
spread over a dozen fields. It was also slow where no fixed scenario had looked. A plain 5% loss was never found among hosts with 50 us
of jitter, and the second direction of a cable that lost both ways was found 5 to 18 ms after the first.

**How we measured.** Such misses are one drawn world in a hundred, too few to steer by. So we drew harder ones: rings on up to 64 hosts,
half of them at 25 Gb/s, with jitter of up to 50 us, one to three failures and up to three gray, slow or crowded links, all on three leaves and two spines.
A world *misses* if a failed link is not blamed, or carries data 5 ms after the first verdict on its cable or 20 ms after its onset.

At `8f8b5cc`, 52 of 480 missed, and a link was cleared 6.1 ms after its onset on average. Now about 2% miss, and it takes 4.1 ms.

## Why lossy links were found late

- **A late probe passed for a full queue,** by a bound that came from the configured round trip, and excused every loss. The excuse is gone.
- **The probes in flight were bounded by the configured round trip,** so with ten times that, they got a thirtieth of the link.
- **The sum of reported losses drained between reports.** With a long round trip it was empty before each, and the data never
  counted as evidence. It is now a decaying mean over several rounds of reports.
- **A gray link excused every loss on its paths,** so a lossy link that shared its traffic heard only of delays. The losses are
  now reported, and flagged so that they buy few probes.
- **Three probes in four were wasted on the second direction.** Once one direction has failed, the cable's loop and that direction's
  detours say nothing. They are no longer sent.
- **Detours were drawn at random,** so eight had to lose before three were disjoint. They now come in a diagonal order, and four do.
- **Reporters left a prober that had not decided in 2 ms,** and its evidence with it. A prober now keeps a case to itself, unless its own cable spoils its probes.
- **A few small probes lost to bit errors** passed for a slight loss of all sizes, and stopped the full-size ones. They must now explain half of what the data loses.

## What was deleted

An ablation had found nine mechanisms without effect. Eight are gone: the excuse of a full queue, and its twin in marking a link gray;
the restart after the prober's own outage; the second wait when a second direction joined; remembering the first probes given up; resuming a
probation after late probes; dropping credit when another link failed; and a second opinion on a host's own cable. Credit that grows with each report is still there.

Others went because something simpler does their work:

| gone | its work is done by |
|---|---|
| three ratios of the cable's losses to the control's | one bounded count for each loop: up by one for its loss, down by four for the control's |
| sparing the other direction by its clean run; "lost widely" | one rule: each of so many detours has lost |
| four degrees of haste, a fair choice at every fourth probe, and a preference for probations | two rates, and plain turns among cables |
| a probation that wiped all evidence, and the wait that kept it from doing so | a probation forgets only its own loops |
| counts kept for a test's whole life, by which a healed link was marked gray 49 s later | the step from *suspect* to *healthy*, and a mark needs a fresh loss |
| four fields for who was waiting for what | `link_phase.h` |

**Dead is not the same as never needed.** Without resumed probations, one seed in 64,000 kept a sound link out for ever: it held packets
back for six round trips, so each probation failed before its late probes came. A monitor that has learnt to wait longer now lives long enough to use that.

## One size of probe

With every probe at full size, and the counts scaled to match, 59 of 480 hard worlds missed against 8, and the mean time to clear
a link was 8.1 ms against 4.0. `sim-faint-loss` took 1.53 against 1.23, `sim-permutation-lossy` 1.34 against 1.18, and `sim-permutation-lossy-twice`
1.40 against 1.18. The change is three constants and was not kept. Small probes alone cannot see a wrong MTU.

## Wrong guesses

- *A direction's detours can measure its loss.* They cross other gray links too. Every cable of `sim-faint-loss` was failed, until the cable's own loop had to agree.
- *Either loop's excess over the control will do.* After the prober's own outage, dead detours supplied the excess and the outage the rest: 79 false verdicts in 24,000 seeds.
- *Each round of detours can move on to the next four.* A round that held only dead routes then convicted a sound direction.
- *The other direction of a lossy cable should always be probed fast.* It cost 0.006 of slowdown on average and failed gray links. It now needs four reports of its own.
- *Small probes in a hurry can have a tenth of the link.* The first step of `sim-faint-loss` then took 1.31, and with a sixteenth 1.25.
