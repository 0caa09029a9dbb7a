# W2, W3: hosts that choose differently

> **Bugs of 9d21989: plans and groups.** Hosts whose settings differ gave a wrong sum with success.

**How it showed.** One of four daemons had another `hop_delay`. A reduce-scatter of 1, 10, 100 and 1000 gave one rank success and 1110.
With another `link_rate`, a two-level all-reduce gave three of six ranks half the sum.

**The cause.** Planners choose patterns by the host's own settings. Two patterns can have a stream of the same bytes, which is an input in one and
a partial sum in the other. A planner had to remember to note its choice in the streams' layouts, and only one of seven places did.

**The fix.** Planners no longer have the settings. They hand a function to a `Chooser`, which calls it with the costs and mixes its answer into a digest.
The size of a slot, the stripes of lanes, whether the call has relieved plans and which hosts share a leaf are noted too. The answer to an open carries the digest, and the sender compares it before it sends data,
and a restarted daemon compares it with the one under which it saved its progress. In a two-level all-reduce every host now makes the choices of all rows
and all stretches, so that the digests can be equal. Only the limit for landing in scratch is not noted: it changes no stream between hosts, and planners cannot read it.

**Options that lost,** by argument. A digest of the settings themselves is simpler, but a rolling change of `hop_delay` would then fail every job, and not only the calls near a threshold.
Putting the digest into the layouts would have failed every running job in an upgrade from 0.2.0.

**Tests.** `mixed_settings_test.cc` changes one setting in 4,000 drawn calls: equal digests must mean equal streams on every host.
`weft soak --mixed` runs groups whose hosts differ through the transport, and `unnoticed_choices_test.cc` has some of its seeds.
With the comparison taken out, 18 of its first 3,000 seeds failed, one of them with wrong bytes.

**The cost.** 8 bytes in each answer to an open; the time was not measured. Streams with a daemon of 0.2.0 are no better guarded than before.
Hosts with different payloads can no longer exchange even one packet's worth.

**A test that the 8 bytes broke.** `NoiseBetweenSwitchesIsNotTakenForCongestion` wanted one run with the noise margin to be 0.02 quicker than one without, and that gain fell from 0.039 to 0.018.
Over seeds 1 to 8 the mean slowdown with the margin is 1.089 without those bytes and 1.087 with them, and without the margin 1.118 and 1.124. Without the bytes, seed 7 fails the test.
So the bytes only drew the jitter anew. The test now holds the mean of four seeds to the same limits.

**A second reader** replaced six daemons of 0.2.0 one at a time, under a job of that release, while cables slowed and healed. In one of two runs the job failed with a mismatch. The digest was then at the end of the open,
where the older daemon took it for part of the description: it saw another call in what was a dispute about a relief, and quoted the raw bytes in its errors. An open now only asks for the digest, by a flag
that 0.2.0 ignores, and the answer brings it. Both runs then passed, on one lane and on two. CI has no build of 0.2.0, so `Open.EndsWithItsDescriptionThoughItAsksForChoices` guards only the open's form.
A stream without data is no longer sure to be compared, and can carry no wrong byte.
