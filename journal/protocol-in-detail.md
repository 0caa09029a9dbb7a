# The protocol in detail

> **Proof.** The transport's and the probers' exact rules, with their reasons.

The rules, constants and reasons that [the manual](../docs/protocol.md) leaves out, as they stood at `01ac75d3`.
They are not kept up: where the code differs, it is right.

## Streams

An **operation** is named by its group's random id and a sequence number, the same on all hosts and
across restarts. It consists of one-way **streams**. A stream is a row of **slots**, each the payload
of one packet, so a byte is in the same packet whoever sends it and whenever.

    sender                                   receiver
      open (operation, ordinal, my id)      ->
                                         <-  ack (my stream id, received 0, limit)
      data, each by another spine        ->
                                         <-  ack (saved, received, bitmap, limit, receipts)
      ...nothing for 1.75 round trips...
      open again                         ->
                                         <-  ack (all of the above, in answer to that open)

**Stream ids.** Each end draws a random id for the stream, and takes only packets that carry it. A
restarted end draws a new one, and a receiver draws a new one whenever the sender's changes. A sender
believes a new id only in answer to an open that it sent since it last took one. So nothing from
an earlier transfer, step or run of a daemon is accepted, and no counter need survive on any disk.

**Incarnations.** Each rank draws a random number when it joins. An open, and its answer, carry that of
the host's ranks together, or of the one rank in a send. A host remembers the first that it sees from
each peer, in its own ranks' memory, and fails the group on any other: that peer was lost, and has come
back with the old group id. An operation sends no data until its first receivers have accepted it.
That is not enough if a host and those receivers all come back, nor if the rank and its predecessor use different kinds of operation. So on more than one host the library begins a group's collectives with a
**roll call**, which gives every rank the incarnations of all, and which no such rank can pass. No host starts the first collective before its ranks have
compared those with what they remember, and none finishes it before all have started it.

**Placement.** The receiver checks one bit for duplicates and writes, or adds, the payload straight to
its place. The bits cover 8,184 slots beyond the first gap (fewer with payloads under 4 KiB), and the **limit** never goes further. The
limit also stops where a range's other operand is not ready, which fixes the order of summation.

**Three offsets.** `received` is the first missing slot. `saved` is what would survive a crash: the
same for memory, later for a file. Only `saved` opens gates, is reported to applications, and ends
a stream. After a restart the receiver says `received = saved`, and the sender goes on from there.
What lay beyond is done again, which is safe because a range never overwrites its own operands.

**Other answers.** If the operation is not yet submitted, the receiver says so, keeps the open, and
answers again by itself when it is. If the operation has succeeded and gone, a completion record
answers, and the sender believes it only if that same receiver had accepted the stream from it. If its
group has failed, an abort answers. If the two ends' descriptions differ, or the order of the stream's
bytes, the receiver fails the group, even if its own part is done.

**Tickets.** Where two hosts send each other streams of one packet, the last acknowledgement may give the sender a **ticket** for the same stream
of the group's next operation. Its two stream ids are hashes of those just used. If the same ranks then make the same call, the data leaves with no open,
and a receiver whose ranks are late holds it. If either end has restarted or calls something else, the data finds no stream, and the open that follows
1.75 round trips later starts afresh. The peer's own data then stands for its acceptance, should the only acknowledgement be lost.
Over sockets that send many packets as one, a ticket also serves another call, or a stream of up to 16 packets. Such a sender sends its open, and the data straight behind it
under ids of their own. The receiver holds the data until it has accepted the open.

**Plans.** An open also says which hosts its plan relieves. If the receiver's plan is another, one of the two gives way,
and meanwhile the answer is "disputed". Slow cables has the rules.

## Freshness

A tag says who made a packet, and not when. Three rules keep a recorded packet from having any effect.

1. **Once.** A window lets each packet in once while the receiving daemon runs.
2. **Not from before a restart.** Data, acknowledgements, scouts, references and probes carry an id that this run of the
   receiver has drawn. Every other packet is **dated**, and is fresh only if it was sent after the receiver started, by the latest
   run of its sender that the receiver has heard of, and within a second of now (or 100 round trips, if that is longer).
   So hosts that have never talked need no handshake, for news or for a stream.
3. **A wrong clock costs one round trip.** A packet that is not fresh is held, and its sender is sent a **challenge**. The **response**
   echoes it and is itself dated, which shows how the two wall clocks differ. The held packets, and all later ones of that run, are judged
   with that correction. A run is known by the date of its start, which the packet's date and age give however long it has run. If no response comes, a later packet brings another challenge, and both then go down every path,
   unless other messages are waiting for the link.

## Loss

There is no retransmission timer. A packet is sent again, on whichever path is next, when

- a later packet **on the same path** has arrived; or
- a packet, or an open, sent more than a round trip later on **any path** has arrived. Twice the
  path's last queueing delay is added to that allowance, and four times the round trip's deviation.
  No allowance for a queue exceeds two buffers, or a sixteenth of the operation's timeout.
  An open does not count while a last hop that is at least nine times too slow is still delivering.
  Repeats that only an open has prompted are guesses. Those in flight may take a 256th of the timeout at the link's rate, and the first to arrive frees the rest.

The last packets before a pause have no later ones. So for 256 round trips after any loss, a sender that pauses at the
end of a range, or after a repeat, sends a **tail probe** behind the last packet on each path: a header that names it.
The receiver answers only if that packet is missing.

Once a stream has not moved for a sixteenth of its timeout, its repeats also try the spare paths, since those in use may be dead and not yet labelled.

A loss among long delays is congestion, and shrinks the windows. One among short delays is reported as
a possible fault. Only times of sending are compared, so a stall at either end loses nothing.
Each acknowledgement is a whole picture of its stream, so a lost one is not mistaken for lost data.
When acknowledgements stop, the sender asks with an open, and a paused peer is sent no data twice.

Only the first 16 operations of a queue are under way. A queue has **one deadline**, the earliest at which any of its calls has made no progress for its timeout, and then its group fails.
Progress in an earlier operation counts, and so does progress elsewhere. Eight times in a timeout, a **round**, the first operation of an idle queue sends a
**progress query** to the peers that it waits for, who report what they know and what they later do or hear.
One that does not answer is asked four times as often. A query also brings an open for any stream that the asker has yet to accept.
A peer where the group has failed answers with the abort, and one where the operation has succeeded says
so: an asker that still awaits bytes from it is not the rank that it sent them to, and fails at once.

The host where a group fails sends the abort to all the others, four times within 84 round trips. Its daemon then repeats it four times a second, with a query,
to each host from which no abort has come back, for up to an hour.

Queries are never more than a second apart, because they also find **a rank that has gone**. Its host answers any query or open
for an operation that needs the rank, and has not succeeded there, by naming it. The asker then fails the group on every host.

Progress is a rank's call, new bytes, or the end of an earlier operation. Neither a change of plan nor a restart is any, so its time is kept in the ranks' memory.
After the first restart since then, that host counts its own timeout afresh, and does not tell its peers so. Further restarts put nothing off.

**The culprit** is the end of the chain of who waits for whom. Every query is answered, so each host has a table of which others are alive. It queries itself too, by way of its leaf,
and holds no silence against a peer while that echo is missing. A peer that says that it waits too is a link in the chain. Any other is a **suspect**, and is charged the time for which it holds the queue up.
The error names the first of these, and among equals the one with the most time:

1. A host that has lost its ranks in a restart, or whose ranks make another call.
2. One that is unreachable, for half the timeout or for 1.5 s and 100 round trips: silent, behind a blackholed cable, or this host itself if it was cut off or stopped.
3. One whose ranks are in no call of the group.
4. Any other, also one that has recovered. Of two hosts that wait for each other in different queues, the first to time out names itself.

A host that sees a suspect **warns** the group every other round, unless another has: at once if the suspect is unreachable, after four rounds if it is lost, and otherwise from half the timeout on.
It also gives up 3% sooner than those who have only been warned.

On a link far below its nominal rate, control packets could keep all data out. So after each full burst
of probes, or a round trip of notices, the transport may send three times as many bytes. Once its own control packets have had the link
for a whole round trip, data and acknowledgements of new data get half of the bytes, other acknowledgements take turns with the rest, and opens
are not repeated. A repeat that finds its predecessor still in the queue takes its place.

## Bursts

A daemon whose thread is over 80% busy, or whose socket can send many packets as one, asks for up to 64 slots at once.
A burst is at most a quarter of each window, and of what its pace allows in a round trip. Repeats go singly.
Each **run** of a burst takes one path, has one receipt if it arrives in one batch, and is one sign of a fault if it is lost.
A receiver writes all packets of a batch, and then saves, opens gates and acknowledges once for each stream.

## Slow receivers

Delays are measured on arrival, so windows do not see packets that wait for the receiver's processor. Each acknowledgement therefore has:

| field | meaning |
|---|---|
| window | The most that this sender may have in flight: half of the socket or ring, and what is on the wire, divided among the senders. A stream starts with a small part of that, and gains one for each packet read. |
| wait | How long packets wait there. The sender allows for it before it asks again, and so does the receiver before it gives up a probe. |
| overflow | The socket or ring has lately dropped packets. Losses then shrink the window, and accuse no path. |

News of a failed link waits in the same queue, so a slow receiver reacts later by its wait.

## Congestion

Switches tell the hosts nothing, so hosts time their own packets. Each packet carries its time of
sending, and its **receipt**, in an acknowledgement, brings back its time of arrival less that. This
one-way delay includes the offset between two clocks, the cables, and the receiver's own lateness. So
one packet in 33 is a **reference**, which takes a path in the priority class and meets all of those but
no queue. The **queueing delay** `d` of a data packet is its one-way delay less the references' recent
mean, and less what they have shown of that path's extra length. What the extra lengths of all paths in use have in common is
the clocks' drift. It is taken out of them, so that a path that was out of use does not come back looking late. References also time the round trip.
A packet that comes twice may be a replay of any age. So the receipt of a second copy moves no window, and
only the echo of a later reference than the last is a sample of the round trip.

A packet counts against two **windows**: one for its destination, and one for all that leaves the leaf.
Both move with what the paths have in common, which is the lower delays plus 0.3 of the rest:

    target = 0.3 + 1.1 (1 - rate^2) + 0.03 ln(full window / window)
    window += 0.35 (target - d) / (1 + d)        for each receipt

The unit is a round trip, or 0.38 of a switch's buffer if that is less. `rate` is the sender's part of
its link. Senders in one queue see one delay, so they come to rest only at equal rates. Windows under
four packets are also paced, and those under one move more gently and space their packets at random. No such pause lasts over a quarter of the stream's timeout.
A cut starts from the packets in flight, or from twice the sender's share of the receiver's link if that is more.
A drop takes a quarter of a packet from the window, and stops its growth for 32 receipts.

The receiver says how many hosts want its link, and the destination's window follows that count at once.
If there are over four, and fewer usable paths than a leaf has hosts, the count is multiplied by the hosts per path: the receiver's neighbours share those links.
A path that has a cap (see below) counts for that part of one.
Among many senders the target falls, to 0.45 of itself, since their packets arrive at random. The receiver
also says whether its link is full. If it is, and has several senders, the second window ignores the
delay, so an incast slows only its own packets.

**Pacing.** A window learns only from a queue, which is too late where a round trip is as long as the 2 ms
for which a link may be overloaded. So a host sends at no more than its share of its leaf's usable paths, or
a little more than was just delivered for it: 2% where a round trip takes 500 us or longer, and up to twice as much where it
is short. Where feedback is slow, this holds for its busiest path too, so
that traffic which leaves one path comes to the others gradually. While a queue stands for longer than 250 us
(less where feedback is slow, but no less than a packet from each neighbour), it sends up to 4% under its share.
From about 0.55 to 2 Gb/s, a daemon with one lane also keeps data between leaves to [nine tenths of a link](bugs/t9-overload-on-processes.md), since the receiver's probes return on top of it.

**Pauses.** A link that is offered 1% too much takes milliseconds to fill the queue that a window waits for. So 800 us after a
queue appears on all its paths, and every 800 us while it stands, a sender pauses for 1.2 times that queue. Its senders all saw it
appear, so they pause together, and it empties. Where a round trip takes 400 us or longer, there are no pauses.
Senders that have fallen out of step would only use each other's pauses. So one that uses all its paths and a tenth of its link, and has seen a queue of 4 us or more stand for 900 us, **holds** instead:
it keeps to 0.9 of its packets in flight that were not queued, but to no less than 0.78 of its rate, or 0.94 if the queue is short, until it sees the queue empty or 1 ms has passed. Where the unit is over 40 us, it keeps to 0.72 of them once the queue has stood for 1.5 ms.

**Noise.** References meet no queue, so their scatter is the **noise** of a delay: cables that are not yet known, and hosts or
virtual switches that wake late. The pacer and the paths' lasting weights ignore a delay that lies within it.

**Weights.** A host's link is shared among groups by weight, with all of a user's files together as the lightest.
While heavier streams arrive at a receiver, it tells each lighter one a **share** of its link, to which
that sender paces itself. An operation that has bytes to send, and has got nowhere for an eighth of its timeout, goes ahead of all
for one packet, whatever its share, if it is the first of its queue. So weights slow a group but never fail it.
A tenant counts as one group, of the default weight at most. Its groups, its files, those packets out of turn, and its opens, queries, offers and aborts all come out of that.
So a tenant with more queues than its share can serve within their timeouts does time out.

## Paths

The controller gives each host its paths to each leaf, in an order of preference. The first `paths` that
work are in use. The host goes round them in turn, and skips each so as to give it the share

    exp(weight - 0.9 e),    where each loop    weight -= 0.25 e

`e` is the path's **excess**: its delay less the mean of all paths to that destination. The unit, a loop,
is the round trip with its queues, so later feedback is acted on more gently. Half of each surprise is
laid to the path's uplink, and what is learnt of uplinks serves all destinations.

Weights leak back towards even, by 2% a loop. Where a buffer holds less than a loop they leak less, so that a queue
of a quarter of the buffer can hold any weight down.

A shallow buffer overflows before the weights have moved far. So a path gets a **cap** on its share if, over its last 16 packets or so, it drops more than twice as often as the others, and has a longer queue.
Once a loop, a drop lowers the cap by up to half of the busiest path's share. Each packet that arrives without a long wait raises it by 4%, or by 0.02 if that is less; a cap under 0.3 first waits for the drops to cease.
Drops on the way to two leaves cap the uplink for all destinations.
A sender whose cap falls to 0.02 tells the path's probers, unless its queue shows a slow link. If that happens to or from three leaves within 48 round trips, the link **overflows**: all hosts hear of it, at most once a second, and cap it at 0.02.
Where a round trip, or 32 packets, takes 500 us or longer, there are no caps: a drop at a queue that the other paths do not share takes 1 from the weight, once a loop.

A path is **suspended** if its excess passes two round trips, if a packet on it is overdue, or if it still overflows a deep buffer at under half of the busiest path's share. It then
carries only **scouts**, which are headers in the data class, until one finds its queue short again.

If there are spares, every seventeenth packet is a scout along the next spare. If it finds much less delay
than the least used path has, the two are swapped with a small probability, the smaller the more paths
are in use.

Only the best class of paths that exists is used: good, suspended, drained, failed but shown by a path check to
deliver, too slow, lossy, blackholed, set aside by a path search. So nothing takes away the last path. Control packets take a random one of the paths
that work in their own direction, and keep off gray and slow links if they can.

## Failure

Switches report nothing, so hosts find every fault themselves. Times are for 400 Gb/s, where a round
trip is 10 us. A **link** is one direction of a cable. Its **state** is a version and a condition:

| condition | means | data |
|---|---|---|
| healthy | | uses it |
| gray, slow | loses under 1%; runs well below its rate | uses it, and `weft status` names it |
| too slow, lossy, blackholed | runs at a tenth or less; loses 1% or more; loses everything, or every full packet | avoids it: it has **failed** |

On the host that probes it, a link is also in one of five **phases**. `src/core/health/link_phase.h` has the whole table.

| phase | probes | leads to |
|---|---|---|
| healthy | a few, now and then | suspect, when data or a probe is lost |
| suspect | fast while they are being lost, else routine | confirming, on enough evidence; healthy, after long without loss |
| confirming | routine | failed, or marked gray; suspect, if the probes were only late |
| failed | none | probation, at this host's turn |
| probation | routine | healthy; failed again, on trouble |

1. **Loss report.** A host that loses a packet among short delays, or misses an acknowledgement, asks a
   **prober** on each of the two leaves to probe that leaf's half of the path. All hosts ask the same
   one, chosen by the spine's number, and then its successors if it is silent, or its own cable spoils its probes. They ask
   until a full-size probe has crossed the link, or it has failed. Losses on several paths are reported against the two hosts' own
   cables too. A suspended path, an unanswered packet and a loss among long delays are reported only as delays:
   they buy a few probes, and a host reports one in three round trips. Each host also probes one cable
   for every 32,768 packets, or each second, and a blackhole prompts every leaf to probe its cable to that spine.
2. **Probes** use the priority class, so data does not crowd them out. They take four loops in
   turn: the **cable** (up to the spine and back), the **control** (to the leaf and back), and for each
   direction a **detour** that crosses it alone and comes home by another leaf and spine. Small probes
   find most faults cheaply, and full-size ones find bit errors and wrong MTUs. A link fails when three things are shown:
   - *The loss is heavy.* Each loop has a running sum that weighs 1% loss against 0.3% (CUSUM).
   - *It is not the prober's own cable.* The cable has lost 20 small or 10 full-size probes, after four have been taken off for each that the control lost.
     Some probe must come home while the verdict waits. If the prober's own cable has been losing, or probes have come late, one more must also be lost. When the control comes back after eight losses in a row, all counts start again.
     So they do after a late probe, unless it was a detour that the cable's own loop has overtaken: then only that direction's detours are counted anew.
   - *It is this direction.* Each of 8 detours has lost one, or of 16 if the cable loses a tenth of the small probes or its other direction has failed. A detour that loses is set aside, so probes gather on any that is sound.
     Once the other direction has failed, four of them must cross no other link that is known to have failed, or as many as there are.
     It takes 16 too once the detours have lost eight in a row, and gone on losing all while the cable's own loop returned 16 times: those are broken elsewhere.

   Full-size probes leave a loop that has made its case.
   Loss reports carry counts of lost packets. If those are 0.7% of all that the link could have
   carried, full-size probes need only locate the loss, and four losses and four detours do, if any detour is believed to work. The same goes for a link that
   loses data once its other direction has failed.
   While small probes are lost as often as full-size ones, they alone decide. The verdict
   then waits seven round trips for late probes. If none is getting through, it waits at least `stall_allowance`, which is zero for
   hardware, or 1 ms on a host's own cable. A prober that was itself stopped for longer than a sound host is late forgets what it had counted.
   Repeated losses buy longer watches, until a cable is watched without a break and bursts are met. A
   cable that loses too few to fail is marked gray if it loses far more than the control, or if data to four
   other leaves was lost there too. Its own loop adds up both directions, so if that loses up to 1.2%, 5,600 probes that fail neither direction decide for gray.
   A loss does not make a cable gray if a probe next to it waited half as long as a full queue takes: control packets can overflow the priority class.
   Losses count for nothing once there has been none for 4,000 round trips.

   Once one direction is lossy, its prober tests the other at once, if data has been lost there too that no other faulty link explains. If that is neither failed nor cleared in time for the news to spread within 5 ms, it is put **in doubt**:
   data avoids it while any other path is left, but it is not blamed. 400 detours in a row that return end the doubt, or fewer after heavy bit errors.
   So do 4,000 probes without a verdict, or a verdict on another link that explains the lost data.
3. **Rate.** A report also brings a train of 24 full-size probes, sent back to back. How far it has spread when
   it returns gives the slowest link's rate, whatever data shares the link. One train that agrees with what
   is known ends the measurement. A direction whose trains have come back by no detour, or by only one, is not called slow if the other is, and so explains the cable's rate. Both are called too slow only after eight detours each.
   An idle token bucket lets a few packets through at once. So if only the end of a train is held back, later trains are twice as long, and their second half is timed.
   A stall bunches a train up. So on a cable that is known to be slow, six quicker trains are ignored, unless the whole trip was too short for the known rate.
4. **Budget.** One token bucket pays for a prober's probes. They may take its link for a round trip at most, and then these shares of the cable's real rate:

   | | beside data | while idle |
   |---|---|---|
   | all together | 1/6 | 1/4 |
   | small ones, while a verdict is in sight | 1/16 | 1/16 |
   | routine ones | 1/40 | 1/10 |

   Until the loss is known to be heavy, a host with data sends only one full-size probe in 5 us, or a fortieth of its link if that is more.
   Six probes in a row that come back late and far apart, some later than the one before, have queued at a crawling link. Probes through that cable then pause, so that they take a quarter of its time. If data may have no way round, the hosts of the leaf share that quarter.
   At most a third of a measured round trip's worth are in flight, and cables take turns.
5. **News.** The prober sends its verdict to four hosts on each leaf, by different spines, so that it gets past three other failed links, and each tells
   its neighbours. All news of one switch takes the same relays. Each passes on four announcements at once, and then one batch in three round trips.
   News waits while 4,096 packets of news are queued. Behind 4,096 of any kind, questions and answers are shed, counted, and asked again. A leaf that does not confirm is told again down every path. The greater version wins,
   and then the worse condition. A verdict's version is one more than the last, and a failure's is also at least its date in
   microseconds, so that it outranks older news even after every host has restarted. Hosts also compare digests of their tables with others drawn at
   random, often after a change and seldom otherwise. A host that has started sends no data until one
   has told it everything, or none has answered for ten round trips. So does one that was frozen for long enough, a second, for news to go stale in its socket.
   After any stall a daemon reads all that has arrived before it sends, and it drops data that it has held for over 100 ms.
6. **Probation.** The leaf's hosts take turns to probe a failed link. It comes back, with a low weight,
   after 1,700 clean probes and 5 ms without trouble, or 12 ms if it was lossy. Each relapse doubles the 5 ms.
   Last of all a train measures its rate, and a link that crawls is marked too slow instead.
   Lost probes end a probation, and it resumes if one of them was only late.
   Where switches may stall, a host withdraws the verdict on its own cable at once if the missing probes come home together.
   A spine that was cut from eight leaves, or all of a smaller fabric's, is no flapping cable. The first time it needs only 0.3 ms, and turns come as much sooner.
7. **Path check.** Labels can be wrong, and news may have no way through. When a peer stays silent, the two
   hosts send down every path and tell each other what arrived. Control packets then keep to those
   paths. Data does so only if every path is labelled failed, so a paused peer never puts it on a failed link.
   A host in that plight pads its own part of the path check to full size, whichever of the two began it.
   One packet can cross a path that loses nearly all, so paths that have passed two checks in a row are preferred, and a drained one must pass six. If only paths
   that are labelled failed pass, the host sends its table of links down one of them, since the peer has probably had no news.
   A copy that comes long after the first is ignored. From the fourth check in a row they are padded to 256 bytes, beyond the usual control packet.
8. **Path search.** Probes and path checks travel in the priority class, and are mostly small. So if a receiver answers, but none of a stream's data has arrived
   for an eighth of the timeout (at most a second, or 100 round trips if that is longer), the sender sends scouts down every path, drained and failed ones too: a small one, and once that has arrived, full-size ones.
   Data keeps to the paths that deliver those best, and the others are **set aside**. A path that is labelled failed is taken only after 192 round trips without data, and only if it delivers three times as often as any other.
   A drained path must deliver ten times as often as any that is neither drained nor failed.
   A path that is set aside and has not failed gets a full-size scout for every 32 data packets, and returns when one arrives.
   A stream that is about to end waits for that scout to get ahead, and for longer if it has only failed paths.
   A path that loses eight scouts in a row while others deliver, and that probes have not labelled a second later, is named by `weft status` for a minute.
9. **A poor last path.** During such a stall, one packet in each quarter of the timeout goes in the priority class, as an **urgent copy**, for as long as a queue could last at 1/128 of the nominal rate.
   After one is lost, the next takes the path that last delivered data, unless that is drained or has failed since.
   If control packets are being lost, the sender asks up to 256 times in a timeout, and not 16.

## Planes

A host has up to eight ports, each into a **plane**: a leaf-spine network with no cable to any other. Paths, windows, probes and gossip are as above, once for each plane.
A free port asks for data, and any stream whose windows in that plane are open may take the turn, so planes need no weights.

| event | what hosts do |
|---|---|
| a verdict or a drain | rank the planes for each peer by their best path and both hosts' cables, and use only the best |
| eight runs lost in a row, while other planes deliver | hold the plane **silent** for that peer: it carries only scouts, until one arrives |
| a lost packet or open | send it again by another plane. Data may use the same one after a round trip |
| a port loses its light, or its probes | its host announces the verdict through another plane, and repeats it by each in turn. Hosts that have lost the plane do not pass that on |
| a whole plane dies | that verdict goes to eight leaves first. If four have lost the plane too, the host tells no others, forgets their ports, and later keeps its recovery to itself |
| a slow port | pace data to the rate in its verdict |
| a port heals | use it again once it has passed its probation |

Hosts forward no data. A send between two that have no working plane in common times out, and its error names the failed links that the host has heard of.

## Slices

An operation is planned once, as for one lane. Its data is then cut into stripes, which are dealt to the lanes in turn, so
that each gets an equal part of every block. One lane's part is its **slice**. A byte meets the same operands in the same order
whichever lane carries it, so **the bits of a result do not depend on the number of lanes**. An operation that would give each lane fewer
than 32 packets (`least_slice` in `[tuning]`) is not sliced.

The first lane speaks for the operation. It counts every lane's progress against the timeout, and names the culprit from what all have seen.
Success needs every lane, and the last to finish claims it before its last acknowledgement leaves. Progress is kept in the ranks' memory for
each stream, so a restarted daemon resumes every slice.

## Threads

A lane's thread holds the lane's lock for one turn: read the socket, run the timers, send a batch. At the end of a turn it points into no
application's memory. The daemon's main thread, which is also the first lane's, takes that lock to start or remove a slice, and to tell
the lane of paths and links. Work on many operations takes it once for all of them. An operation is removed from every lane before any rank hears its outcome, so a buffer that an application has got
back is never touched. A lane takes no other lock, and posts what it has to say to the main thread (`src/daemon/lane_thread.cc`).

**Each lane keeps to cores of its own.** The cores that the daemon may use when it starts are dealt to its lanes in turn, and the scheduler chooses
only among a lane's share. Otherwise it may run several lanes on one core while others are idle. To keep a daemon off some cores, or near its NIC, start it
under `taskset` or with systemd's `CPUAffinity=`. Hosts that the cluster file puts on one machine divide its cores among all their lanes. With one lane, or with
fewer cores than lanes, no thread is confined, and those that write files or make plans never are.

## Under DPDK

| | |
|---|---|
| sharing with the kernel | The port is isolated (`rte_flow_isolate`), and one flow for each lane steers that lane's UDP port to its queue. Neighbour discovery and `weft check` stay with the kernel. An adapter whose driver cannot do that is refused |
| queues | At each port a lane has a receive queue of 1,024 frames, and a send queue of 256 for each class. Senders keep within the first, and frames that it misses count as socket overflows |
| pacing | Lanes share the link's rate, and keep about 50 us of data in the adapter. Set the adapter to serve DSCP 48 first, as the switches do |
| sending | A payload is copied into the adapter's buffer while it is tagged, so no application's memory is pinned. Frames carry no UDP checksum |
| the leaf's Ethernet address | It is read from the kernel's table of neighbours once a second. An empty datagram to the leaf's discard port keeps that entry fresh |
| times of arrival | They come from the adapter's stamps. The daemon learns that clock's rate and offset from the traffic |
| sleep | A lane polls for up to 100 us after its last frame, unless that has not been paying, and then sleeps until its queue interrupts |
