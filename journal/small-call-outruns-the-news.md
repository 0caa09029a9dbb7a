# A small call times out if it begins before the news that two of its hosts have parted

**Found by** a reading of the code.

**The cause.** A host may change a call's plan only while it holds back something that every result needs. In recursive doubling, or a barrier, it has given that away after the first round, and others may finish without its later rounds.

**Mended for a group's first call.** A host sends no data until all its receivers know its ranks. So one that has never reached a receiver has sent nothing, and may change the plan.
The test is `HostsWithNoCommonPlane.MayLearnThatOnlyAfterTheirGroupsFirstCallHasBegun`. Calls that have other plans now open all their streams at once, which nearly all did.

**Still open for later calls:** `tests/open_bugs/small_call_outruns_the_news.py`. Hosts that have finished have handed their buffers back, so the call cannot start again, and what one stuck host lacks is then only on the other.
A third host would have to forward it, which hosts do not do. A closing round in every small call would about double its time, and the same could happen in that round. Neither was built.

## Why a host that has sent nothing cannot spoil a sum

This was checked by a second reading of `Operation::find_better_plan`.

- **It has sent nothing under this plan.** Data and tail probes leave only through `Operation::transmit`, which declines while any receiver is a stranger. Other lanes have their own lists, so a plan that uses them is left out.
  The mark that a peer knows these ranks is in the ranks' memory and is never cleared, so an earlier daemon had the same stranger.
- **So nobody has finished.** Every result of an all-reduce, barrier or roll call needs this host's input or token. What it sent under a lesser plan counts only in the epochs that both share, and the last is never one of them.
- **Nothing is added twice.** Without a byte that is held back, the only revision is for hosts that have parted. It changes the first epoch, so all progress is dropped, and inputs are never written.
  Streams of different plans never meet, since an open is accepted only under its own relief.
- **Ranks that come back under an old id** are strangers to all, although their predecessors have sent. But they begin with the roll call, which every later collective waits for.
  A host that knew the predecessors refuses them, and one that has finished takes no part. The new plan needs every host, so either ends it with an error.
