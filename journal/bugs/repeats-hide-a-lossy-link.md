# A lossy link is not found while hosts' cables repeat most packets

> **Bugs of 0.4.0.**

It is a part of [T15](t15-mild-loss-both-ways.md), and is **open**.

**How it shows.** In simulation at 400 Gb/s, an uplink loses 2%. It is failed on five seeds of five while the cables of its leaf's hosts repeat 10% of packets, and on none while they repeat 90%. No cause is recorded.

**Test.** `tests/open_bugs/lossy_links_go_unfound.py`, expected to fail.
