# The control plane in detail

> **Proof.** Catching up, merging drains and restoring backups, case by case.

The rules, constants and reasons that [the manual](../docs/control.md) leaves out, as they stood at `01ac75d3`.
They are not kept up: where the code differs, it is right.

## What is handed out

The **topology** is a graph of nodes and cables, from a cabling plan or a full grid. Leaves may have different numbers of
hosts, and cables may be missing. Every host holds the same two things, and reads its own **path set** for each plane out of them.

- The **plan** is a table of all hosts' paths. A path is an id and a list of switches. The hosts
  of a leaf prefer paths in the orders of a Latin square, so that however few are in use, the uplinks are evenly used.
  It also has the cabling's version, and any names and addresses, so the topology can be read back out of it.
- The **fabric config** (config, for short) has a version, a bit for each member, the drains with their history, and the digest of the plan.

A host adopts a config only together with its plan, which has compressed **parts**: one for the cables, and one for each 256 names.
It is sent only those that differ from the plan that it holds or, if it has none, from the one that its own `cabling.toml` gives. They come in pages of 1,200 bytes.
A host refuses a plan that is inconsistent or has no place for it, and a config with an older cabling, or whose drains have missed an order that it holds. It keeps the one that it had,
and shows that to the controller.

A version is an epoch and a count. Each term of a controller takes a greater epoch than any that
it has heard of, and a host takes only versions greater than its own.

## The protocol

Messages are protobuf ([messages.proto](../src/core/control/messages.proto)) in authenticated UDP
datagrams. Any may be lost, late, repeated or replayed.

    host                              controller
      | -- Hello(incarnation) ------------> |   repeated until it is admitted
      | <- Poll(serial, incarnation) ------ |   "show me your config"
      | -- Answer(serial, config) --------> |   a host is now a member
      | <- PlanPage..., Poll(config) ------ |   after the new version is saved
      | -- Answer(serial, version) -------> |   in sync

After that a host speaks only when polled, and has no lease and no timer. The controller polls when
the config changes and for telemetry, with 128 packets on the way at most, and repeats a poll until it is answered.
Joins are gathered into batches, and a poll always carries the newest version.

A host draws its `incarnation` at random when it starts, and accepts a config or a page only if that is
echoed. A controller accepts an answer only if it echoes a newer serial of its own than the last.
So a replay changes nothing, not even on a host with an empty disk. Nor does it cost much: a host answers each serial at most once, builds a report
only for a poll that echoes its incarnation or, at most once in a retry period, for a term's first, and answers another host's hello no more than twice as often as that is repeated.

A switch only answers `ReadCounters`, with its ports' counters and light. That stands in for gNMI or SNMP, and serves
operators alone: no promise depends on an answer. Under the `greedy` policy the controller polls these often and
passes the loads on to every host (`control/load_relay.h`). No other policy reads them.

## A controller starts

A restart, a takeover and a wake from a long pause are the same thing: a new **leader term**.

1. It reads its store, and treats the record as one more copy of the config, perhaps an old one.
2. It polls every host, and goes on polling, once a second, any that does not answer. Members are the union of all
   copies, the drains are merged, and the cabling is the one that changed last. It fetches a newer cabling from a host that has it.
   Its own `cabling.toml` counts only if nobody has a copy, or when an operator applies it. If that file has been updated since the fabric was made,
   and the store is empty, the controller serves only once some host has shown a copy, or every host that it has none.
3. It publishes nothing, and the API answers 503, until all hosts have answered; or most members have and two retry
   periods have passed; or anyone has and twenty have passed. If nobody answers, it waits for ever.
4. It saves the merged config under a new epoch, and only then publishes it.

An empty store may mean a new fabric or a lost disk. The file `new-fabric`, made with the fabric's directory and removed
after the first save, says which. With neither that file nor anybody's copy, the controller cannot know the members that
are down. Its config says so, and hosts refuse no destination until a copy turns up. The same holds of a record that may be old, until a host
has shown a copy or most hosts have answered. Meanwhile an order is confirmed only by every host of the plan.

A host that answers late and knows more is still learnt from, and so is one whose disk does. What operators have ordered in this
term is kept on top. No order is confirmed until every member has been heard.
Cablings cannot be merged, so `apply` saves none until every host of the plan in force has been heard in this term, unless it is told to go on without them.

With etcd the leader holds a key under a lease. It stops by its own clock before the lease can end,
but nothing rests on that: no version is published until it is saved, each save is a transaction that
compares the lease, and hosts refuse older epochs. A save also compares the record's revision, so one that etcd serves late replaces nothing.
A leader with standbys resigns if no host has answered it for 5 s, or if it cannot speak the fabric's protocol, and lets each of them have a turn.

## How drains are merged

A controller that is restored from a backup uses the same versions again, so versions cannot say which of two copies knows more. Each term therefore draws a
random id and numbers its orders. A drain is **stamped** with the order that made it, and the config's **history** says how many orders of each term it has taken in.
A drain that only one of two copies has is lifted if the other has seen its stamp, and is kept otherwise. So the drains and undrains of both hold.
If one drained what the other undrained, and neither knew of that, the drain stays. If the copies' cablings differ, the controller fetches the other plan, and each drain follows its switch.

The history lists the last 16 terms that gave orders. For older drains, and for a copy that has passed through release 0.3.1, which drops the history, the drains that changed last win.
But if the other copy shows a member that a believed list lacked, the histories have parted, and its drains are kept too.
To that end a change is **tentative** until every member has been heard: the config also says which drains it builds on, and gives way to any later than those.

## A host starts

It says hello to the controllers and to a few other hosts: two at first, then eight at a time, and always one that it
has a transfer with. Any host answers with its config and, if need be, the plan, and the newest wins. So it resumes with
an old, torn or empty disk while the controller is down. It sends no packet until it has a plan.

Its saved copy (checksummed, in two alternating files) is used alone only after two hellos have gone unanswered. Until a
controller confirms its config, the host refuses no destination, since one may have joined meanwhile. Work with a host that its
cabling lacks waits for a newer one.

## A host that does not fit

A host speaks only when polled, so one with a wrong key would seem dead. Instead it **protests**: it sends an empty message, under its own key, to
wherever a poll came from that it cannot verify, or that is not from the address which its file gives the controller. The controller then has a
datagram from the host's address with a bad tag, a genuine one from another address, or a genuine protest. Any of these could be forged or replayed,
so it changes only what is said of a host that is silent anyway. A host that does answer reports its `[fabric]` and `[tuning]` tables, its release,
the fingerprint of its keys and the protocols that it speaks.

A host whose file is wrong about both its own address and the controller's cannot be told from a dead one.

## Large fabrics

What a host reports is bounded, so that all can be asked at once.

| over | |
|---|---|
| 256 hosts | Each reports the links that it has judged itself and a **share** of the others, which seven more hosts report too. If that is over 768 faulty links, `weft status` says so |
| 2,048 hosts | `weft status` asks afresh for all but the loads between switches and the counts of lost packets, which come with the regular polls |
| 3,072 links that a host sends over, or 1,024 at 16,384 hosts | It reports a sample of its traffic. Each link's load is then right on average, but the busiest is overstated |

`./dev control` runs the real controller and commands against stand-in hosts, which have a daemon's control code and made-up reports.
These are the ranges of three runs, each on 10 cores of an AMD EPYC VM, with 16,384 hosts, four planes, 200 dead cables and names of 63 letters.

| | 256 leaves, 64 spines | 128 of each; random names |
|---|---|---|
| the first plan reaches every host | 4.6 to 6.4 s | 1.3 to 2.0 s, since hosts have the file |
| a restart | 1.2 to 1.5 s | 1.2 to 1.5 s |
| a drain | 1.1 to 1.2 s | 1.0 to 1.3 s |
| `weft cabling apply`, for a cable or a name | 1.7 to 2.4 s | 2.5 to 4.3 s |
| `weft status` | 0.7 s | 0.7 to 0.9 s |
| the controller's memory | 435 MB | 465 MB |
| a new cabling holds the packet thread of a host with four lanes for | 1.6 to 1.9 ms | 2.1 to 4.1 ms |
| a drained spine or plane holds it for | 5 to 14 ms | 8 to 12 ms |

## Where it stops

- The planner knows two tiers. The cabling can change only within the room that the fabric was made with.
- If the controller is down and every host has lost its copy, nobody has paths until it is back.
- Members leave only with a change of cabling. A dead host is a member that does not answer.
- A confirmed drain is forgotten only if every host restarts and every disk that held it is lost.
  While those disks are merely out of reach the drain lapses, and returns with the first of them.
  An order that was given meanwhile is not confirmed until they return.
- If the controller and every host that answers are restored from a backup, hosts that first joined after it look like hosts that never have. An order is confirmed
  without them, and reaches them within a second of their first answer. The drains of both sides are kept. If the backup is from before the upgrade to 0.3.2,
  or 16 terms have given orders on one side since, that is sure only if no cabling is applied and the controller does not restart before they answer.
- After such a restore, `apply --ignore-silent` or `--force` can make a rival to a cabling that only the silent hosts hold. So can any `apply`, if the backup's plan lacks all those hosts.
  The higher version wins, or else the controller's. The loser is kept in the leader's state directory as `displaced-cabling-*.dot`, without its ports, and `weft status` names it until another is applied.
  A higher version that turns up after a restart of the controller is taken for a successor, so there only the log names the file.
- etcd refuses a record of over 1.5 MiB unless it is told otherwise. That takes some 30,000 names that do not compress.
- Events and step times are in the controller's memory and start again with each term.
