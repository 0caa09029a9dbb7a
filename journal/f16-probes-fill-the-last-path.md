# Probes fill the last path

**How it showed.** With one spine blackholed and the other's link at 2%, over 90% of that link's bytes were probes, and a transfer timed out.

**The cause.** Probes have priority, and their budget is a share of the host's link. Their returns clock them only until they are given up. They paused only for the host's own cable.

**The fix.** `ReturnMeter` also pauses them when they come back far apart and after they were given up.

**The test** is `LinkTrouble.ProbesLeaveRoomForDataOnALastPathThatCrawls`.

**The cost.** The pause holds all of that host's probes, so its other verdicts may come later; that was not measured by itself. Transfers complete, but slowly: one that needs 3 s took 23 s at first, and then 8.

**A second reader** read the change and found no fault. A second failure during the pause was not tried.

**What is left.** At `5d305c8`, on a busy machine, the outside check's `crawling_last_path` still ran out its timeout of 10 s once. Four more runs of that seed passed. The cause was not traced,
so the bug stays open: `tests/open_bugs/crawling_last_path_times_out.py`.
