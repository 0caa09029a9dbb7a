# Survivors voted out sound hosts, and kept the faulty one

> **Bugs of 0.4.0.**

**Found by** an outside test of the core. It breaks P112 and P31.

**How it showed.** One host's link dropped only the data class, outwards, or a firewall closed the second lane's port. Up to four sound hosts of five got `WEFT_EXCLUDED`, and the faulty one could go on alone. A plain call's timeout named a sound host.

**Cause.** Probes, queries and votes go by the priority class and the first lane, so nothing spoke against any host. The timeout then gave some awaited peer as its culprit, and a fruitless vote leaves the culprit out.

**Mend.** A host whose stream gets nothing through to a peer that answers sends itself full-size scouts on that stream's lane, which turn back [at the leaves of its group](lone-sender-votes-out-a-rack.md).
If they return it names the peer, and otherwise itself, and warns the group. A long queue looks the same, so this evidence yields to any known suspect and ends no wait early.

**Tried and failed.** Naming nobody where there is no evidence. In seeds 4535, 20442 and 40403 the checker then finds a timeout with a cause and no culprit. So such a timeout still names an awaited peer.

**No vote goes by a guess.** That name is marked as a guess, in the error and in the abort that spreads it. A vote neither leaves that host out nor shortens its wait for it. A step that keeps timing out with no evidence therefore ends in that error on all ranks, where it used to drop hosts until it passed. An abort has a guess with its bits inverted, which 0.4.0 reads as no culprit. `Votes.NoHostIsLeftOutOrHurriedOnAGuess` fails without the mark.

**Cost.** Three packets a round on each such lane, once a queue has been idle for two rounds. Warnings have two new symptoms, which 0.4.0 counts as rejected packets, and a host of 0.4.0 still guesses. A host with a shorter `unreachable_timeout` waits for the whole timeout here, as before.

**Reproducers and tests.** `Survive.AHostThatVotesButSendsNoDataIsTheOneLeftOut`, `Survive.AHostWhoseDataCannotLeaveItsRackIsTheOneLeftOut`, and `test_survivors_leave_out_the_host_whose_lane_is_closed` in `tests/system/test_closed_lanes.py`. All fail without the mend.
