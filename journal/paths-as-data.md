# Paths are data, and switches remember nothing

> **State and trust.** Paths are data, and switches remember nothing.

## The problem

Until `fcc8199` every switch held a copy of the members and drains, and a host that restarted with an empty disk asked
its leaf for it and then worked out its own paths from three numbers. A switch that can be bought does neither, and a
host cannot work out paths through cabling that it has not been told. Yet such a host must still resume while the
controller is down.

## What a host is sent

At 64 leaves, 32 spines and 2,048 hosts:

| option | bytes for each host | why not, or why |
|---|---|---|
| its own paths, listed in full | 24,000 (2,016 paths of 12 bytes) | no other host can replace them |
| its leaf's paths, from a leaf-mate | the same, or about 250 if packed as below | a rack loses power as a whole, and a leaf may have one host |
| the cabling, with the planner in every host | about 2,300 | a third tier would then be a change to every host |
| one table for the whole fabric | 5,400, in 5 datagrams | chosen: any host can stand in for the controller |

The first three sizes are on paper. The table (`topology/path_plan.h`) lists each *route*, the switches between two
leaves, once, with a bit for each leaf that it reaches. Each leaf has its hosts, its routes and the first row of a
Latin square. So a missing cable costs nothing, and a fully cabled fabric gets the very orders that it had before.
The controller plans once for each term, where it used to plan once for each host.

2,048 hosts joining 1 ms apart, in simulated time (`node_test --gtest_filter='*ACrowd*'`):

| | messages | bytes |
|---|---|---|
| before: a host's own order, 2 KB | 68,614 | 11.2 MB |
| now, with the copies that other hosts send | 76,993 | 20.2 MB |

## Whom it asks

A leaf was nearly always there to answer; a given host may not be. A hello goes to two hosts, then to eight at a time,
in steps that visit every host. It also goes to a host that this one has a transfer with, which must be running if the
transfer is to go on at all. Without that, finding the only other running host among 2,048 takes up to four minutes.

## What the switches had been doing for us

They were witnesses that outlived the hosts, and three things quietly rested on that.

1. **A controller gave up on a host that had never joined after three polls.** With an empty disk every host looks like
   that, so a controller that was cut off for its first second would never have found the fabric. It now polls until
   it is answered, once a second.
2. **A copy from a neighbour counted as confirmed.** Another host may have missed the last join. Now only a controller
   confirms, and until then the host refuses no destination.
3. **An empty store meant a new fabric.** The soak found the difference in 4 of 40,000 seeds (1125 and 5803 at
   `ec7f00b`): the controller and the one running host had both lost their disks, and a member that was down was
   refused as a stranger. Nothing that is running can tell this from a first start, and waiting longer only moves the
   fault. So a new fabric is now marked as new when it is made, as an etcd cluster is. A controller with neither the
   mark nor anybody's record says in its config that it may lack members.

## Link states for operators

Switches used to report the states of their own links. Now every host reports all that it knows, and the newest version
wins. Asking only a leaf's own hosts about its links would be smaller, but says nothing of a leaf whose hosts are down.
Switches' counters still add what hosts cannot see: load, drops at each port, a port's exact speed, and light. A switch
is called failed only if it also fails to answer, since hosts see a dead switch and its dead cables alike.
