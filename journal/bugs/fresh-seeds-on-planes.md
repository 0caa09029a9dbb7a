# Fresh seeds fail on several planes

> **Bugs of 0.4.0.**

**Found by** the soak. Of 17,500 fresh seeds of `--planes` and `--combined`, five failed before these mends. With the seven that were listed, they fall into these groups.

| cause | seeds | state |
|---|---|---|
| Repeats of news hold up probes | 9271003373; 1109 had the same symptom, and passes too | mended |
| A silence that a receiver's queue could explain outlasts the timeout | 72002622 | mended |
| Control packets keep a slow reader busy for most of a timeout of under 100 round trips | 6201000864, 9271001618, 72004801 | open |
| An uplink is not tested while the only host of its leaf has a failed port there | 1361, 71001060, 72004252 | open |
| A cable carries only a few packets in a timeout | 1390, 9271001741 | [open](f21-known-soak-seeds.md#still-open) |
| A host that was cut off blames itself, where its peer has also lost power | 72004408 | open |

## Repeats of news

A host whose eight ports had failed announced each by all the others, and repeated that while the first copies still waited for its processor. They took 1,100 round trips to leave, and probes wait behind news, so no probation ended in time.
News of another plane is now repeated only once the port's earlier news has left. The cost is a later repeat on a busy port. The test is `HealedPort.IsNotKeptOutByRepeatsOfNewsThatHasYetToLeave`, whose seed failed before.

## A silence that is not reported

A sender reports no silence of under 1 ms from a receiver that has a queue. But that report was also what moved its opens to other planes. With a timeout of 0.7 ms, they all went to a dead port that had no verdict yet.
After a quarter of the timeout they now change planes, still without a report. The test is `DeadPort.IsLeftWithinAShortTimeoutThoughItsHostMayOnlyBeSlowToRead`, whose seed failed before.

## What is open

**Slow readers.** Two things were built and run: to report a silence after a quarter of the timeout, and to send no path checks or reports while a host's own packets wait for its processor. Neither mended any of the three.

**Uplinks.** Only a leaf's own hosts probe its uplinks, and these have [a port that is dead, flaps or loses 60%](lossy-port-hides-a-dead-uplink.md). Data avoids that port, so no call is harmed. In 71001060 the data that the checker counts was lost on the dead port, and never reached the uplink. A mend would have another leaf's hosts probe it, which was not tried.
