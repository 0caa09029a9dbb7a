# A removed host that booted again got its successor's cable blamed

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it.

**The cause.** The answers to its hellos went to the successor's address. So it used its saved paths, heard no probe return, and reported the cable of its old number as dead.

**The mend.** A hello says who sends it. A peer whose cabling lacks that host replies with a dismissal, to where the hello came from, and the saved paths stay unused. Sending the whole plan there would have let a replayed hello aim megabytes at any address.

**The cost.** 9 bytes in a hello, and a new message, which 0.4.0 ignores. A host that none of its first ten peers answers within three hellos still uses its saved paths.

**The test.** `AHostThatWasReplacedWhileDeadUsesNoPathsUntilItIsPutBack`, which failed before.
