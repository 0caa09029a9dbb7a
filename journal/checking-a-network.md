# Checking a network before a job depends on it

> **State and trust.** One-way probes between daemons, and blame only where every other step is proven.

## The problem

The daemons' own probes look for faults in a network that was once right. Shown a network that was built wrongly, they mislead: two
swapped uplinks gave "leaf1 has gone silent", and spines that would not turn a probe round got three sound links blamed for one fault.

## Who sends the probes

| option | why not, or why |
|---|---|
| One host, by loops through the whole fabric | A loop needs the very turning that is under test, or crosses four links. It cannot test other hosts' cables at all. |
| A program started on every host at once | It works, but a script must start 2,048 copies and gather their answers. |
| The protocol's own probes, ordered by the controller | They need a path set, so new cables could not be tested before they are in use. |
| A small responder in each daemon, with a UDP port of its own | Chosen. One command on any machine, no controller, and nothing in the protocol changes. Its packets pass the same checksum filter as data. |

## What a probe proves

Only the switch that a segment names shifts it, and a probe has no hop to spare. So one that arrives proves each cable that it crossed, and where that leads.
A lost one blames a cable only if every other step of its route has been proven by other probes. Turning a packet round counts as a step of its own, which is why a
spine that refuses no longer spoils the verdict on its links. What is left is reported as unproven, and never guessed at. A sound fabric of 2,048 hosts takes fewer than ten probes for each cable.

**Where does a wrong cable lead?** Traceroute would say, but switches have no route back to a host, and must not need to send anything. A second SID on every switch would, but asks more of
hardware than uN. We did neither. All ports of a switch have one Ethernet address and one SID, so with two cables in each other's ports the switch still receives on both, and only what it
sends is lost. The check names that pattern. A cable to the wrong switch looks merely dead.

## Priority

Priority shows only where there is a queue, and one host cannot overload a link as fast as its own. An uplink is filled by a stream that crosses it twice, and any other port by two hosts.
Counting packets that overtake others would be fooled by any other queue on the way. The check compares the two classes' delays late in the stream, and gives a verdict only if data did
wait. One socket cannot fill a link of 100 Gb/s, so there the report says "not tested", and only the survival of the DSCP is proven.
