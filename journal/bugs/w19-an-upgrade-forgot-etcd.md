# An upgrade from 0.1.0 forgot the record in etcd

> **Bugs of 9d21989: the controller and keys.** After an upgrade from 0.1.0 the record in etcd was not found, and an old standby could lead.

0.1.0 derived the fabric's name in etcd from the key, and 0.2.0 from the switches' secret. So an upgraded fabric began with an empty store, and a forgotten standby of
0.1.0 could lead beside the new leader, under the old name.

While the first key is still in the file, the controller reads the old name if the new one is empty. If the old name has a record, the leader takes the old leader's key too, in the same
transaction and under the same lease, which deposes and fences an old controller. After a rotation such a controller cannot talk to any host.
`test_etcd.py` shows both. It costs a request at each election. Between two leaders the old standby may lead for a moment. `weft status` does not name it.

**A second reader** tried no live controller of 0.1.0 either, and found no fault by reading. Controllers of 0.2.0 and of this release shared one record and one lead.
