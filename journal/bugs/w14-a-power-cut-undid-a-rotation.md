# A power cut undid a confirmed rotation

> **Bugs of 9d21989: the controller and keys.** Nodes confirmed a key file that was only in the page cache.

Nodes showed that they held a key as soon as they had read it, and `scp`, `rsync` and `pdcp` do not sync. After a power cut they came back with the retired key.
A node now syncs the file and its folder before it takes the keys, and when it starts. `test_stale_copies.py` sees both syncs before the confirmation.
It costs two syncs for each step and at each start, which were not timed. If the sync at the start fails, the node logs that and runs.

**A second reader** tried rotations among nodes of both releases, which held, and no power cut. A node of 0.2.0 still confirms keys that it has not synced.
