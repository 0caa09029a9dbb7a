# A rank found no majority for a last step that the others had finished

> **Bugs of 0.4.0.**

**Found by** the authors of the vote, who listed it as a limit. It breaks P112.

**Cause.** If a host is lost in a step's barrier, some ranks may pass it. After the last step they leave, and hosts that have gone cannot vote.

**Mend.** No vote is needed: if any host has passed the barrier, all hold the results, and every vote lets the step stand. So the library names its barrier when it asks for a vote, and the daemon asks each host that answers "gone" whether that collective succeeded there.
Successes outlast a daemon's restart. `weft_group_shrink` must give a group, so steps by hand still end with a round of their own, as `ElasticJob.close` makes.

The test found a second bug. A vote that the daemon had opened for the rank kept the timeout of that moment, though the rank then set a shorter one. The rank's own call now ends at its own.

**Cost.** Two new kinds of message, which older daemons drop, and eight bytes at the end of a request, which they ignore.

**Test.** `test_the_last_step_stands_although_most_have_left`. Both its cases fail without the mend.
