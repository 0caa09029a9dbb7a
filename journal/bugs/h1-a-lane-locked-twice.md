# H1: a lane's lock was taken twice

> **Bugs of 9d21989: the transport.** A lane's lock was taken twice, and the daemon stopped for good.

**How it showed.** With several lanes, a daemon stopped for good when a peer was a few seconds late. No fault was needed.

**Cause.** `Operation::suspects` looked at each slice under its lane's lock. For a peer that had left a query unanswered it then asked whether that
peer answers opens, which visits every lane again. The controller's poll gets there each second. Simulated lanes have no locks, so no soak could see it.

**Fix.** The question is asked after the visit. `LaneSet::visit` now aborts at a nested visit, with or without locks, so every simulated run guards against the whole class.

**Test.** `LaneLocks.AreNeverTakenTwiceForAPeerThatWasLate`, which aborts with the check and without the fix. 600 seeds of the soak with three lanes
did not reach the case, since the soak asked for reports only once its faults had ended.

**Cost.** None that is known. Speed was not measured.

**A second reader** looked for other ways to a lane's lock. `LaneThread::discards` takes it outside `visit`, but only for a controller's poll, which is never answered during a visit or a pass.
