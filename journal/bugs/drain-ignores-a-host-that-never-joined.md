# A drain was confirmed while a host that had never joined went on using the link

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with a new host that could not reach the controller.

**The cause.** A drain waits only for members, and any host used a peer's config.

**The mend.** A host uses no config that shows that it is not a member.

**The cost.** A new host has no paths until the controller has admitted it. Nor has one that lost its disk, while the controller is down and only peers with copies from before its joining answer.

**The test.** `AHostThatNoDrainWaitsForTakesNoPathsFromAPeer`. `TheMostHostsWithTheLongestNamesGetItFromEachOther` relied on the bug: its second host now joins first, and loses its disk.
