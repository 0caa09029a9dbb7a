# A small call times out if it begins before the news that two of its hosts have parted

> **Bugs of 0.4.0.**

**Found by** a reading of the code.

**The cause.** A host may change a call's plan only while it holds back something that every result needs. In recursive doubling, or a barrier, it has given that away after the first round, and others may finish without its later rounds.

**Mended for a group's first call.** A host sends no data until all its receivers know its ranks. So one that has never reached a receiver has sent nothing, and may change the plan.
The test is `HostsWithNoCommonPlane.MayLearnThatOnlyAfterTheirGroupsFirstCallHasBegun`. Calls that have other plans now open all their streams at once, which nearly all did.

**Mended for later calls.** Hosts that have finished have handed their buffers back, so the call cannot start again, and what one stuck host lacks is then only on the other.
So a third host of the group forwards it (`forwarding.cc`). A sender whose opens go unanswered for 16 round trips, and whose peer seems cut off, draws one and sends it a copy of each packet for that peer.
The peer answers the same way, and an unanswered open draws again. To the streams this is a link that has healed, so no rule of plans changes.

We drew 600 fabrics of 2 to 4 planes, with 1 or 3 lanes and sums of 4 B to 2 MiB, in which two hosts part amid a run of calls. Of the first 300, 117 timed out before. Now none of the 600 does.

**What failed.** The first form lost an acknowledgement's `saved` and window, whose fields a dated packet uses for its date.
The second waited for verdicts on both ports, and 8 of 300 still timed out. A silently dead port gets none while its host sends nothing by it, since reports of loss cannot reach that host.
So a host that lacks any plane to its peer also asks for forwarding after an eighth of the timeout, a second at most, but no sooner than 128 round trips.
With only 16, slow readers that had a common plane forwarded for ever, which slowed them further (seed 2443 of `--combined`).
Not built: a closing round in every small call would about double its time, and the same could happen in that round. To fetch the result from a host that has finished fails if none has.

[Later mends](stale-verdict-stops-forwarding.md) changed when a third host is asked, and which.

**The cost.** Two new kinds of packet, which 0.4.0 drops as malformed. The third host's copies are outside any tenant's share. Nothing changes on one plane, or while every plane is sound.

**The tests** are `HostsWithNoCommonPlane.Finish*` and `test_a_small_call_that_begins_before_two_hosts_know_that_they_have_parted`.

## Why a host that has sent nothing cannot spoil a sum

This was checked by a second reading of `Operation::find_better_plan`.

- **It has sent nothing under this plan.** Data and tail probes leave only through `Operation::transmit`, which declines while any receiver is a stranger. Other lanes have their own lists, so a plan that uses them is left out.
  The mark that a peer knows these ranks is in the ranks' memory and is never cleared, so an earlier daemon had the same stranger.
- **So nobody has finished.** Every result of an all-reduce, barrier or roll call needs this host's input or token. What it sent under a lesser plan counts only in the epochs that both share, and the last is never one of them.
- **Nothing is added twice.** Without a byte that is held back, the only revision is for hosts that have parted. It changes the first epoch, so all progress is dropped, and inputs are never written.
  Streams of different plans never meet, since an open is accepted only under its own relief.
- **Ranks that come back under an old id** are strangers to all, although their predecessors have sent. But they begin with the roll call, which every later collective waits for.
  A host that knew the predecessors refuses them, and one that has finished takes no part. The new plan needs every host, so either ends it with an error.
