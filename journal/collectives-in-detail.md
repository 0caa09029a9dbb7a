# Collectives in detail

> **Proof.** Each collective's pattern and cost, how hosts agree on a plan for slow cables, and the vote.

The rules, constants and reasons that [the manual](../docs/collectives.md) leaves out, as they stood at `01ac75d3`.
They are not kept up: where the code differs, it is right.

## Sums and averages

These hold for all-reduce, reduce and reduce-scatter, premultiplied or not, on up to 16,384 hosts of 8 ranks:

- A sum of floats overflows only if its total does, to within its rounding error. A rank's product with its factor may exceed the type 2³² times.
- An average never overflows or wraps. That of equal values is that value; by a ring of thousands of hosts, to within the last place.
- The average of integers is the exact one, rounded towards zero. Their sums and products wrap around. A NaN wins in min and max.
- For 16-bit floats, the RMS error of `auto` on normally distributed inputs is at most twice that of rounding the exact result once.
- A named algorithm errs no more than a balanced tree of additions.

A partial result travels in one of two forms. A **narrow** one has the element's type, and for an average is the mean so far. A **wide** one is a sum in twice the
bytes (four times, for integers of 8 or 16 bits). Results are always narrow, so wide partials cost an all-reduce 50% more bytes.
A narrow sum of up to 2ᵏ floats reaches k binades beyond its type, and has one bit less in those and in the type's k - 1 highest: from 16,384 for the float16 of a host's 8 ranks, and above 10³² for the other types (10²³ if premultiplied).
In a float32 sum by `ring`, a narrow partial gains up to 7 **guard bits** on its way. They cost 1.7% more bytes on 16 hosts, 3% on 64 and 6.7% on 2,048.

| plan | partials are wide for | roundings of the others |
|---|---|---|
| two levels; a large reduce-scatter | averages of integers and premultiplied sums of float16; between rows, sums of float16 | at most 3: among a host's ranks, in a row, across rows |
| ring | all but sums of float32 and of integers | one for each host, with guard bits |
| halving-doubling | averages, and sums of float16 | one for each round |
| the other patterns, and so small tensors | averages, and sums of 16-bit floats | one for each round |

## The algorithms

N is the number of hosts, and S the bytes in `count` elements.

| collective | how | rounds | a host sends | scratch |
|---|---|---|---|---|
| all-reduce | ring | 2(N-1) | 2S(N-1)/N | none, or 2S if wide |
| | halving-doubling (N a power of two) | 2 log N | the same | about S/2 |
| | circulant | 2 ⌈log N⌉ | the same | about S/2 |
| | two levels | 4 | the same, with little on the spines | four slices for each lane |
| | recursive doubling | log N, or 2 more | S in each round | 2S for each round |
| reduce-scatter | by racks | 2 | S for each rank elsewhere | 64 MiB, and twice the input over a rack's hosts |
| | circulant, or directly if large | ⌈log N⌉, or 1 | S for each rank elsewhere | 64 MiB, or up to an eighth of the input on thousands of hosts |
| reduce | a reduce-scatter among the other hosts, which pass their blocks to the root; a tree for one packet | one more | S | the same, and S/N |
| all-gather | by racks; or circulant, or ring if large | 2; ⌈log N⌉, or N-1 | S for each rank elsewhere | none |
| broadcast | a tree, from binomial to one chain | from log N to N-1 | S if large | none |
| all-to-all | by shifts | N-1 | S for each pair of ranks | none |
| barrier | dissemination | ⌈log N⌉ | a token in each round | tokens |
| send, permutation, gather, scatter | directly | 1 | S for each rank | none |

Rounds overlap, since a byte goes on as soon as it has come. An all-reduce is cut into whole packets,
so a round may differ from its nominal size by less than one.

An all-gather or a reduce-scatter goes **by racks** on 16 hosts or more, unless it is very small or its parts are very uneven. Each host's block has one **relay** in every other rack,
which spreads it there or sums it for that rack. So a block crosses each rack's uplinks once.

A daemon keeps each user's last 32 schedules, in about 25 MB, and does not plan a repeated call again.

Parts may differ in size. In an all-gather or a reduce-scatter every rank knows all counts, and their digest is part of the call's description.
In an all-to-all, a gather or a scatter only a part's two ends know its size. So each stream's layout holds a digest of its parts' counts, and hosts with nothing for each other exchange a token.
Reduce, gather and scatter run a barrier's streams beside their own, so that ranks which name different roots find that out.

On more than one host, a group's collectives begin with a roll call, an all-reduce of 8 bytes for each rank (`opening.h`).
A first collective that is a broadcast or a permutation also runs a barrier's streams beside its own.

## Finding a slow cable

Each host measures its own (`src/core/health/host_cable_meter.h`). When its data has moved at under 91% of the link's rate for 256
packets, it sends a **train** of full-size probes to its leaf and back, in the priority class, and takes the shortest
gap between two of them, on leaving or on return. One gap at the nominal rate clears the cable, so a host that is busy or late, or
whose link carries other traffic, is never named. It sends at most one such train for every thousand times as much traffic.

Six trains in a row (twelve on slow fabrics, where they are short) that agree on a lower rate mark both directions slow, and the news spreads like any
other. The mark goes after a whole probation (5 ms at 400 Gb/s) of sound trains, and each relapse doubles that time.
If only the gaps on return were long, a last train of small probes must come back close together. Otherwise the host's kernel is slow, and not its cable.

From the first slow train on, the host's budget for probes is a share of the rate that the trains show. Probes return ahead of data, and would otherwise shut it out.

A host that notices packets unevenly sees short gaps on any cable. So when a train comes back longer than it left, and its gaps do not explain that, the host measures
whole trains (`spread_meter.h`). It sends them in pairs: one of small probes only, and one with full-size probes in the middle. Lateness
lengthens both alike, and a slow cable only the second. A verdict takes at least 24 pairs (about 1 ms at 400 Gb/s), and data that has meanwhile
crossed at the rate they show. A sound cable is usually cleared by the first pair.

A lossy cable is found by the tests of loss, and counts as slow by one and a half times what it loses. One that is both keeps both findings.

## The plan

A host's rate is the sum of its working ports' (`host_rates.cc`). The full rate is what a quarter of the group reaches, so a dead plane slows nobody.
The plan is the usual one of two levels, and changes only if that is estimated to save 3% or more (`relief_choice.cc`, `grid.cc`).

| what is slow | what it gets | tensors that it carries each way |
|---|---|---|
| a host with over about two thirds of the full rate | a smaller block of each slice | 1 to 2 |
| a slower host | no block: it is a **guest** of its row | 1 |
| its row | less of the columns' work, or none | |
| a whole rack, as when a leaf dies | short rows of its own, which leave the columns to others; or places in other rows, if that is quicker | 1.5 in pairs, and half a tensor for each host on the uplinks |

The tensor goes through in 64 slices or more, if it is large enough, so that a slow host receives one while it sends a later one.

Two hosts with no plane in common are both guests, and so never meet. That needs a third host which shares a plane with each. It holds for `auto` of any size, for barriers, and for a group's opening.

## One plan on every host

A **relief** lists the slow hosts and their rates, and so fixes the plan. It has up to four **epochs**, each a stretch of slices with rates of its own. There is no vote, so hosts that agree pay nothing for it.

1. Each host chooses a relief from what it knows, and records it in its ranks' memory before it sends anything.
   A daemon that restarts reads the record, and does not choose again.
2. Every open carries the relief, and a stream is accepted only between hosts that have the same one.
3. Reliefs are ordered epoch by epoch: the earlier change is the greater, and then the worse news. A host that meets a greater one records it and goes on under it.
   The epochs that the two share keep all their progress, on every lane. The timeout runs on.
4. When a host slows in mid-step, it adds an epoch from about the slice that it is reducing. If it has lost a port, a sound host does so for it. Either must still have some reduction to do.

A result needs that reduction, which is never again done under a lesser plan. So no such plan succeeds on any host.

Ranks that come back under an old group id have no record, and might choose anew. So under every plan a host sends to its
**sponsor**, the group's next host, which knows its ranks and refuses any others. No other host follows a relief until its sender's sponsor has accepted it.

`weft soak --disputes` attacks all of this.

## The vote

It is one decree of Paxos among the group's hosts (`src/core/membership/`). Its value is who is lost, the least `held`, and the newcomers.

- **Votes lie in the ranks' memory,** so they outlast a daemon. Messages carry a digest of all ranks' incarnations, so a process that has taken another's place cannot vote.
- **A host answers "wait"** until all its ranks have called, and **"gone"** once it has lost one. Gone hosts still count towards the total of which a majority is needed.
- **The first question and its answer are full packets,** so a host behind a wrong MTU is left out.
- **If a step times out twice although all answer,** as when two hosts lose only each other, the host that most of them blame is left out.
- **Each question says who has been absent, and for how long,** and every host keeps that with its vote. So a new proposer does not begin the wait again.
- **A successor answers for all the groups before it,** and fails at once if a rank dies between its promise and joining.

| simulated, at 400 Gb/s a port, with no time for processors | | command |
|---|---|---|
| from a process's death until 16,384 hosts of two ports all know the successor | 0.78 ms | `build/tests/sim_test --gtest_also_run_disabled_tests --gtest_filter='*LargestFabricAgrees*'` |
| a step of 16 MiB that loses two hosts in turn, with a timeout of 5 ms | 12 ms | `weft sim scenarios/wider/sim-survivors-planes.toml` |
