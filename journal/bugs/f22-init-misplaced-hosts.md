# `weft init` put hosts on the wrong machines

> **Bugs of 9d21989: the controller and keys.** `weft init` put hosts on the wrong machines when standbys had their own.

Hosts were spread evenly over all the machines, the controllers' too, so with standbys one machine got no daemon and the next took its number.
Hosts now take the first machines, in order. `--etcd` also swallowed the addresses that followed it, and now takes one list. `test_init.py` shows both.
Endpoints that were separated by spaces must now be separated by commas, as the documents always had them.

**A second reader** tried `weft init` on real switches with the controller on a host's machine, which held.
