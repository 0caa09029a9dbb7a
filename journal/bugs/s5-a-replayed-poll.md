# One replayed poll stopped a host's jobs

> **Bugs of 9d21989: the controller and keys.** A replayed poll stopped a host's jobs, and strangers could have hosts polled without limit.

**The cause.** A host built a whole report for any poll with a good tag, and took every lane's lock for any control message, to count discards. `?fresh=1` had every host polled, for anybody, at any rate.

**The fix.** A host answers each serial of each term once, and reports only if the poll echoes its incarnation or, at most once in a retry period, is a term's first. Discards are counted only for a report.
Requests without the token share one refresh a second, and twenty traces. Two siblings went with it: a replayed hello made a peer send its whole plan
each time, and one of an earlier incarnation made the controller forget that it had heard the host.

**A wrong guess.** I first refused a report to a term's first poll too. A restarted controller then served a round trip before it knew of failed links, which
`ControlPlane.ARestartedControllerLearnsWhatFailedWithoutIt` caught. It also caught a limit of one such report a second, which is too slow for a controller that restarts at once.

**Tests.** `ControllerTest.ReplayedPollsAndHellosCostNextToNothing`, and `test_token.py` for the strangers.

**What it cost.** The first report from a host that has restarted may come one round trip later. A poll that is overtaken by a later one is no longer answered. A stranger's
`?fresh=1` may wait a second. No format changed.

**What is left.** A replay still costs the check of its tag, and a restarted host answers each recorded first poll once, with at most one report in a retry period. A replayed hello of the running incarnation still brings a poll, without a report.

**A second reader** tried hosts and controllers of both releases together, under restarts: every status and trace was answered. Long recordings were not replayed.
