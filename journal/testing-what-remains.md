# Testing what remains before a path is called safe to unplug

> **State and trust.** Hosts loop data over each remaining cable, and an order counts only on those that pass. It replaces guessing from past losses.

**The problem.** `weft drain` and `weft cabling apply` took a link without a verdict for sound. But probes go by the priority class, so they miss [a stuck data queue](bugs/drain-takes-a-port-beside-stuck-ones.md), and they cross only cables that are in force, so they miss [a new spine that is dead](bugs/apply-swaps-in-a-dead-spine.md).
Release 0.4.1 waited up to 6 s while any host was losing packets, in the hope that data would name the queue. On an idle fabric, or beside rare calls, it did not.

## Options

Only the last was built.

| | for | against |
|---|---|---|
| The probes of `weft check` | They go one way, and so tell directions apart. | They need real interfaces, and use another UDP port than data does. |
| A scout down each remaining path | Exact for each pair of hosts. | 16,384 hosts have 8 million paths between racks, and a lost answer looks like a lost scout. |
| Scouts between neighbours, which cover each link once | One way, and cheap. | Each needs a running partner and a sound way back, so partners must be chosen again after every loss. |
| **A loop over each cable** | It needs no other host, no path set and no timer, and tests cables that are not in force. | It cannot tell which direction has failed. |

A loop is an ordinary probe, at full size and in the data class. Each host tests its own ports and a share of its leaves' uplinks: two cables in each plane at 16,384 hosts. An uplink that has not passed moves to a host whose own port has.
The controller paces the tries, by polls. It decides as soon as enough has passed, so only a refusal waits out the 2 s. A drain is tested again once all have confirmed it, since that can take long.

## One reading for each plane

A cable that has not passed is a *suspect*: either direction may be sound. So is each link of a path that hosts report as silent. Those reports stay, because a filter can close a further lane's port and still pass the first's.
There were four kinds of reading of such evidence. One is enough: the worst case is that the path which the order takes away is sound, and all other suspects are stuck. That covers every subset of the suspects, so the readings by whole paths went, and with them the obstacles that were paths.

The price is a refusal of some safe orders, as when a rack's two other uplinks have each lost a different direction. `--force` overrides it. Without a fault, no order is refused.

## Cost

`bench/control/control_plane.py 128x128x64:long`, with 8,192 stand-in hosts on three cores of a busy machine, alternately:

| | 0.4.1 | now |
|---|---|---|
| the slowest drain | 1.48, 1.33, 1.80 s | 1.94, 1.89, 1.83 s |
| removing a cable | 1.89, 1.95, 2.53 s | 2.29, 2.33, 2.15 s |

The benchmark was not run at 16,384 hosts, for which that machine allowed too few descriptors. At that size, in one process, listing the tests for a plane's drain takes the controller 16 ms a round. Deciding takes 40 ms without suspects, and 75 to 140 ms with one or two.

## Tests

`tests/system/test_what_remains.py` has stuck links on an idle fabric, and a new spine that is dead, stuck or has a wrong MTU. `NoOrderCountsOnACableThatDropsDataUnseen` judges random stuck directions and orders by a list of every path.
Two tests of orders that overlap used a lossy link to make a drain wait. That no longer delays one, so they now use a stuck link, and assert what they did.
