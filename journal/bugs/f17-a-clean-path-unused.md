# A clean path unused

> **Bugs of 9d21989: health and steering.** Data kept to an unlabelled path that carried none of it.

**How it showed.** One path had a wrong MTU and no label. The other was clean and labelled failed. A third link crawled, which kept probes from putting either label right, and the job timed out.
The outside check found it.

**The cause.** Data followed labels alone while any path was unlabelled, and nothing tried the others with packets like data's.

**The fix** is the [path search](../../docs/protocol.md#failure), in `sender_stalls.cc` and `PathSearch`. It also mends [F18](f18-a-stuck-data-queue.md) and [F19](f19-one-spine-among-many.md). It does nothing while data arrives.

**The tests** are `SurvivingPath.IsUsedThoughLabelledFailedIfTheOtherHasAWrongMtu` and `weft soak --survivor`.

**The cost.** The stall before the search. While a path is set aside, one packet in 33 is a scout, which the windows do not count.

**The soak's *reaction* had to change.** It took any unlabelled path for a way round a failed link, so in such a case it and *completion* could not both pass. See [the replaced tests](../replaced-tests.md).
To keep data off failed links otherwise, the search takes one only after probes have had time for a verdict, and only if it delivers far better than any other.
So a timeout of under 200 round trips can still run out first, as in [seed 900965394](f21-known-soak-seeds.md#still-open).

**A second tester** ran the original script on processes after these mends. All seven tries completed, in 5 to 7 s.
**A second tester** found that a job of small messages stayed on the failed link long after the other path was repaired. Each message overtook the full-size scout ahead of it, and ended the stream before that arrived.
A stream's last few packets now wait four packets' time behind such a scout (`SurvivingPath.IsLeftAgainIfItHasFailedAndTheOtherIsRepaired`).
Paused or restarted hosts and short outages got no path named, and a lossy or crawling host cable put no data on a failed link.

**A third tester** found that this wait is too short if the repaired path runs at a quarter of its rate, or delays packets. Small messages stayed for 0.2 to 1.1 s on real processes, and to the job's end in the simulator.
While a stream has only failed paths, it now waits ten packets' time more, which covers any link that is not failed as too slow. Once in 160 round trips it also waits for ten of them, the longest delay that a link may add
(`SurvivingPath.IsLeftAgainIfTheOtherComesBackSlowOrDelayed`). In that state alone, one small message in 32 is later by so much.
