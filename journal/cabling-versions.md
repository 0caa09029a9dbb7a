# Real cabling, and changing it under a job

> **State and trust.** Numbers with room keep tables still while the cabling changes, and no file can undo a change.

## The problem

The controller could plan for any two-tier graph, but was only ever given a full grid made from three numbers. Those numbers also sized every
table in every host, and senders keep pointers into those tables. At `fcc8199`, adding a leaf meant a new cluster file, a restart of every
daemon, and the end of the running job.

## Tables that grow, or numbers with room

| option | what it needs | |
|---|---|---|
| Any host may have any number, and tables grow with each version | About 25 places in the transport, the files and the client library would follow a changing size. Worse, a collective's plan groups its hosts by leaf, and all of them must make the same plan. If a host's leaf came from the topology, two hosts with different versions would disagree, and the job would fail just when it should not notice. | not built |
| The three numbers become an address plan with room, and the topology says which numbers are in use | Tables never move, and a host's number tells its leaf in every version. The room is fixed when the fabric is made. | chosen |

Switches have a fixed number of ports, so a limit on the room is no new kind of limit. The default is twice the plan in each dimension. So the arithmetic in
`roster.cc` stays, on purpose. Wherever the numbers stood for *how many there are* (the windows' floors, the pacer's allowance for neighbours, the
paths that a full rate needs), hosts now count their path set. The cost model of `auto` cannot: all hosts must choose alike, so it keeps
the number of spines that the fabric was made with, as `planned_spines` in `cluster.toml`.

On a full grid nothing changed: five simulated scenarios gave the same results, to the last digit, just before and after `c9d3713` (`sim-gray` in full, and
the first 3 ms of `sim-tail`, `sim-crawling-links`, `sim-background` and `sim-controller-lost`).

## Who is believed

A file cannot be the authority. An operator writes the new file before the switches are ready, so a controller that restarted then would apply it too soon; and a
controller restored from a backup would undo every change since. So the topology, with names and addresses, rides in the plan that every host already keeps, and has a version. A
controller uses its file only if nobody has any copy. It does not count a host as heard until it holds a cabling at least as new as that host's, and a host never takes an older one.
A version has a random half that is drawn with the fabric; without it, what an earlier fabric left on a disk would outrank a new fabric's version 1.

The names make the plan larger: about 30 bytes for each host, so about 65 KB in place of 5 KB at 2,048 hosts (on paper). It is sent only when it changes.

## What hosts must forget

A failed link that is then removed would never be cleared, and a restarted host would never learn of it, so the digests of their tables would differ for good. Hosts now drop
such links when they install a path set, with their tests.

## What the soak does and does not try

Its operator removes only hosts that have no work, and never the one spine that faults spare, so that every other promise can still be held against the run. Once, by hand, any host
and any cable could go, with the checkers of completion, patience, reaction, blame and freshness switched off. In 2,604 such seeds no sum or file was wrong, and nothing hung. One seed removed every
host, after which a restarted controller waited for ever; such a cabling is now refused.

## Names

Nearly every message names a node. Passing a table of names to all of them would have touched most of the core, and translating messages afterwards means parsing our own
errors. So there is one table for the process, which only `NodeId::name()` and `parse()` read. It is global state, and no decision of the protocol depends on it.

Graphviz's own library reads the DOT. It keeps no line numbers, so a small scanner finds the first line that has a node's name, or both ends of a cable. Only the command links it: daemons
read the numbered `cabling.toml`.
