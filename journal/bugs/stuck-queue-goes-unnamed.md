# A stuck data queue went unnamed, and a drain took the last path

> **Bugs of 0.4.0.**

**Found by** an outside test of the core. It breaks P65, P294 and P307.

**How it showed.** A link dropped the data class only. With calls of 800 KB or less, `weft status` exited with 0, and `weft drain` called the only working spine safe to work on. With several planes it did so for the only working plane, whatever the size, if the stuck link was a host's cable.

**Cause.** Each stream counted its own missing scouts, and a short one never reached eight. Scouts of a whole silent plane were not counted at all.

**Mend.** One `Silence` counts them, for a path or for a plane's way to a host, and outlasts streams. A scout counts only once data of its stream has arrived another way. A short stream can end before a receipt comes, so it takes 32 streams in a row, or eight scouts of one as before. A first form asked 32 scouts of any stream, and `repro_data_class_blackhole.py` then showed that one step of 2 MB no longer named the path.
A silent plane is reported as one of its paths with both hosts, so that the check for a last path suspects their cables too.

An outside test of this mend found that of two stuck paths only one was named, since a stream watched one at a time, and that scouts grew so rare that a silence was forgotten after ten minutes. A stream now watches all, and a path is scouted at least once a second while data goes its way.

A later test found that a job of one short call a second named the path only after 32 calls, and that a drain before that took the last path. The report also lapsed a minute after the last call. Now the first missing scout starts [checks that need no stream](long-queue-is-named-as-stuck.md). Each whose priority half is answered counts as a missing scout, so the path is named a second after the first, and stays so until a check gets through. A drain [waits for those checks](drain-takes-a-port-beside-stuck-ones.md), but one before any data has met the link is still confirmed.

**Cost.** One small scout a second for each path that has rested for over 8 s. A stuck path also gets about 100 full packets from each lane in its first second, and then four a second until it heals or is drained.

**Reproducer and test.** `test_no_drain_leaves_only_a_stuck_data_queue`, in `tests/system/test_kernel_switches.py`. Its three cases fail without the mend. `test_two_stuck_data_queues_are_both_named` and `Paths.AreScoutedEverySecondHoweverLongTheyHaveRested` have the later ones, and `SilentPath.AStuckQueueIsReportedFromTheFirstCallsUntilItHeals` the last. It fails without the checks.
