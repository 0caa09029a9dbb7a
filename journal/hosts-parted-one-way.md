# Barriers time out if two hosts are parted in one direction only

**Open.** An outside test of planes found it on real processes. It breaks P98. Four links that failed one way left no path from host3 to host1, while host1 still reached host3. Barriers that began then timed out on three ranks of five. Later ones succeed, and so do all if the same cables fail both ways.

**Cause,** by reading. `Planes::rank` grades only the way out, so host1 sees no reason to ask for a [third host](small-call-outruns-the-news.md). host3 has only answers to send, and only a sender asks.

**No mend has been tried.**

**Test.** `tests/open_bugs/hosts_parted_one_way_time_out.py` is expected to fail.
