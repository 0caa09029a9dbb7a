# H3: while a daemon kept restarting, nothing timed out

> **Bugs of 9d21989: the transport.** A restart or a change of plan counted as progress.

**How it showed.** A rank never called, and another host's daemon was killed every 1.2 s. With a timeout of 2 s, all ranks still waited after 20 s.
In soak seed 813001016 (`--disputes --lanes 3`) a change of plan put a timeout off by 46 round trips.

**Cause.** Progress had no definition, only a clock that began wherever an object was made. Six things passed for it: the new daemon's operation, its gathering of ranks,
each new slice on a side lane, the end of a slice that was already complete, the first acknowledgement to a restarted sender, and the library's welcome. Peers were told of most.

**Fix.** `LastProgress` defines it as what cannot happen again and again: a call, new bytes, the end of an earlier operation. The daemon keeps the time in each rank's slot.
The first restart after that time begins the wait afresh on that host alone, since it may have missed news while it was away. Later ones put nothing off, and the error says
that the daemon keeps restarting. The library counts a daemon as back only once it has answered a ping that follows the repeated requests.

**Tests.** `Restarts.*`, `tests/system/test_crash_loops.py` and `Soak.AChangeOfPlanIsNoProgressOnAnyLane`. The soak's *nothing hangs* now holds during the faults too, except for files.

**Cost.** Availability: a host that is away for most of a timeout no longer lengthens its peers' wait by coming back; bytes must move. A slot's error message has 948 bytes where it had 972.
The client protocol's version is unchanged, and by reading, either side tolerates the other's 0.2.0. Speed was not measured.

**Bytes beyond a gap** are not kept through a restart, so they counted again when they were repeated. After a restart of either end they now count only once the gap has closed, or at a sender that has not restarted, if there are more than ever before.
The tests are `Restarts.OfTheSenderDoNotMakeBytesBeyondAGapNewAgain` and `Restarts.OfTheReceiverDoNotEither`. Files have clocks of their own, which were [mended apart](n-a-files-sender-keeps-restarting.md).

**Wrong guesses.** At first no restarted sender's first acknowledgement counted. In seed 4139 it told of bytes whose acknowledgement the dead daemon had missed, so each stream's
acknowledged offset is now kept too, in spare bits of its word. The soak's *patience* took a repeated acknowledgement for progress, which is this very bug, and now counts only new bytes.
The checker first dated restarts by its own looks, and so took the daemon that first heard of a task for a restart of it (seed 814).

**A second reader** found that *patience* no longer held a restarted host to anything: with the fresh wait taken out of the transport, 600 seeds passed. It now counts from the first restart,
and 18 of those seeds fail. Daemons killed 32 times in 20 s, under queues 120 deep with two ranks on some hosts, caused no timeout. What is listed as left was not tried.
