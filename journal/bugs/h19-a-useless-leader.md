# A leader that no host could hear kept the lease

> **Bugs of 9d21989: the controller and keys.** A leader that no host could hear kept the lease for ever.

A leader renewed its lease whatever the hosts said, so one that was cut off from them, or held a retired key, kept healthy standbys waiting for ever.
A leader with standbys now resigns after 5 s without any host's answer, or if it cannot speak the fabric's protocol, and stays out until each standby can have had a turn.
`StandbyTest.ALeaderThatNoHostAnswersMakesWay` shows it; the case of the protocol has no test.

The cost is that while every host is down the controllers take turns, and none serves. With `--telemetry 0s` a leader notices only once it has had a reason to poll.
A leader that still hears one host stays.

**A second reader** tried three controllers of both releases under restarts, and one always came to serve. Resigning was only read: a leader of three that resigns stays out for 13 s, even if its standbys are dead.
