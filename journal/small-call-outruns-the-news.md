# A small call times out if it begins before the news that two of its hosts have parted

**Found by** a reading of the code.

**The cause.** A host may change a call's plan only while it holds back something that every result needs. In recursive doubling, or a barrier, it has given that away after the first round, and others may finish without its later rounds.

**Mended for a group's first call.** A host sends no data until all its receivers know its ranks. So one that has never reached a receiver has sent nothing, and may change the plan.
The test is `HostsWithNoCommonPlane.MayLearnThatOnlyAfterTheirGroupsFirstCallHasBegun`. Calls that have other plans now open all their streams at once, which nearly all did.

**Still open for later calls:** `tests/open_bugs/small_call_outruns_the_news.py`. Hosts that have finished have handed their buffers back, so the call cannot start again, and what one stuck host lacks is then only on the other.
A third host would have to forward it, which hosts do not do. A closing round in every small call would about double its time, and the same could happen in that round. Neither was built.
