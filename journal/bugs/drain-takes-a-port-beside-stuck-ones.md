# A drain took a host's last working port beside stuck ports of two hosts

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, in 2 tries of 5. It left no script, and two causes give its symptom on kernel switches.

**How it showed.** On two planes, a port of each of two hosts dropped only the data class. `weft drain` of a plane said "safe to work on", although one of them had no other working port.

**Cause.**

1. The check for a last path read the hosts' reports in three ways: all suspect links are stuck, only the reported paths are, or none is. A host that had met both ports made its own cables suspect in both planes. The first reading then found no path to lose, and the others saw no fault, since they know no host's cable. The truth lay between them.
2. A port is reported a second after a host begins to check it. With calls of 8 KB that began only after eight losses, which took up to 2 s, since most data went by the other plane. Of eight drains in the first 2 s of a job, five were confirmed. One stuck port is enough for that.

**Mend.**

1. Each plane has one more reading, in which a path that the order takes away is sound, and every other suspect link is stuck. `weft cabling apply` and `weft status` share it.
2. `weft drain` waits while a host is checking a silence or has lost a packet in the last second, for up to 3 s before the drain and 3 s after it. `apply` waits before. To wait only for the checks was tried first, and still confirmed one drain of eight. With both, none of 13 was.

**Cost.** A drain beside a link that loses packets takes up to 6 s longer. Beside several stuck links, a safe one can be refused, and `--force` overrides that. A fabric without reported paths gets no new refusal. A host's report has a new field, which earlier releases neither send nor read.

**Test.** `test_no_drain_takes_the_last_port_beside_stuck_ports_of_two_hosts` and `test_a_drain_waits_for_the_check_of_a_port_that_data_has_just_met`, in `tests/system/test_kernel_switches.py`, fail without the mends. `NoOrderTakesWhatStuckPortsHaveLeft` judges random stuck ports and orders by a list of every path.

## What an outside test of the mend found

- Losses within a rack, or on further lanes, caused no wait, and 11 drains of 11 were confirmed. The wait now goes by the host's count of all lost packets. `drain_outruns_a_stuck_port.py CHECKOUT rack` shows that.
- An interrupted drain took effect after the wait, and so after a later `undrain`. The wait now ends with its command, for `apply` too.
- A drain that was lifted and given again during the second wait passed for confirmed. Hosts must now confirm it again.

`tests/system/test_drains_that_wait.py` has the last two, and fails without their mends.

## What is left

Only data finds a stuck queue, and a host begins its check after about eight losses. With a short call every 0.3 s those take longer than both waits, and the drain is confirmed (`tests/open_bugs/drain_outruns_a_stuck_port.py`). So is one before any data has met the queue.
A mend would have hosts probe the remaining paths in the data class before each drain. That was not tried.

Release 0.5 [does that](../testing-what-remains.md), and has no such waits. The tests are now in `tests/system/test_what_remains.py`.
