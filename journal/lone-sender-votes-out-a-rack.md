# A lone sender votes out a sound rack, and goes on alone

**Open.** An outside test of survivors found it on real processes. It breaks P112. A group had one host in one rack and four in another, and links that dropped the data class let none pass from the first rack to the second. The one host's step succeeded alone, and the four got `WEFT_EXCLUDED`. With that host as the last rank, nobody finished.

**Cause.** It came with [the scouts that a host sends itself](survivors-keep-the-faulty-host.md). One that turns back at any spine clears the sender, which then names its next peer in each generation, and each vote drops that one. Nothing counts that the same accuser was at one end of every failed stream.

**No mend has been tried.** A host that has had one peer voted out for this in a step, and meets it again, could name itself.

**Test.** `tests/open_bugs/lone_sender_votes_out_a_rack.py` is expected to fail.
