# An overtaken order was confirmed

> **Bugs of 9d21989: the controller and keys.** `weft drain` called a spine safe that another operator had undrained.

**How it showed.** `weft drain` waited for a paused host, and another operator undrained the spine. When the host woke, the first command said "safe to work on". So it did when a restored controller learnt, meanwhile, that the spine had another number.
A tester of the operator's tools found both in 0.3.1.

**The cause.** Any version from the order's own on counted as its confirmation. And drains stayed with their numbers when a cabling was learnt.

**The fix.** While it waits for the hosts and then for the queues, the controller keeps checking that the order holds: that the name, read afresh, is still drained or undrained, or that the applied cabling is still in force. If not, the command fails.
Hosts must hold the latest drains, since an order can be lifted and given again between two looks. Drains follow their switches since [histories are merged](n-a-backup-erased-a-drain.md).

**Test.** `test_an_order_that_is_undone_while_it_waits_for_a_host_is_not_called_safe`.

**The cost.** An `apply` fails when any later one overtakes it, even one that keeps its changes. A drain fails if its switch is renamed or removed while it waits.

**A second tester** gave equal and overlapping drains, an undrain and two applies at once, behind a paused host. None was failed wrongly.
No drain was refused for a silent path after hosts had been paused, killed or behind bad cables, and no cabling was called displaced after lost records, a restored controller, or files that were never applied.
