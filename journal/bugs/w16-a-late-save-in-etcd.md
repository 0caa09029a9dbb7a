# A late save rolled etcd back

> **Bugs of 9d21989: the controller and keys.** A save that a paused member of etcd served late replaced later ones.

A save that timed out was sent again to another member, and the first copy stayed valid for as long as the lease. When the paused member woke, it replaced later saves.
Each save now also compares the record's revision. `test_etcd.py` records the controller's transactions, and sends them to etcd again after a later drain.
It costs one more request for each save, which was not timed.

**A second reader** tried leaders of both releases in turn on one etcd, with a drain after each change. No drain was lost. Late saves were tried only by the test.
