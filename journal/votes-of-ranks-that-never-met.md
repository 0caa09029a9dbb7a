# Can ranks that never met give a group two successors?

> **Proof.** They could, in two ways that are mended. An argument and a search show that it now takes both a reused id and a host that has lost both its memory and its disk.

**The problem.** Since 0.4.1 [ranks may vote before their first collective](bugs/loss-before-the-first-collective.md). The walk of all states covers `Agreement` alone, and assumes that no voter forgets. Nothing checked that assumption.

## The argument

1. Paxos gives one value if any two majorities share a member, and no member forgets a promise or an acceptance that it has sent. The first is `Tally`.
2. Credentials cannot harm that. Whether a host shows a roll's digest or a name decides only if a message is passed on, dropped, refused or counted as "gone", and Paxos allows any of those.
3. A host votes only while all its old ranks are attached, and saves the vote in each before a message leaves. After a restart it takes the furthest of their records. If a rank is lost, the host never votes again.
4. So a host forgets only if a rank is attached anew with empty memory. That takes a second join of that rank under the same id, to a daemon that has restarted.
5. `weft.h` allows a second join only after the first has failed. Such a rank has not called, and a host whose ranks have not all called neither promises nor accepts.

A successor's members follow from that one value, so the same holds for each later vote. Meeting plays no part in this. It only keeps out a process that breaks the rule for ids.

## What was wrong

| hole | found | mend |
|---|---|---|
| Step 5 was false: a host accepted proposals before its ranks had called. If the join had failed and was tried again after a restart, a majority's acceptance was forgotten | in writing the argument, and then by the search. It was not seen on processes, where the daemon must freeze within one join for its client's whole timeout | Such a host answers "wait". A decision needs a majority that has called, as was always documented |
| A process that reused an id could vote, although its restarted daemon had a record of its predecessor. `kill -9` of both was enough | on processes | The daemon notes in the new rank's memory that it is a replacement. It then votes only after a roll call, and otherwise gets `WEFT_MISMATCH` |

## The search

`one_successor_test.cc` runs the real `GroupVote` and `VoteRecord` for 2 to 5 hosts of one or two ranks. Messages are lost, repeated and delayed, directions are cut, daemons restart, ranks return one by one, and any of them may learn the roll or one peer.

| who may take a rank's place | histories | decided | two successors |
|---|---|---|---|
| only a join that is tried again | 1,000,000 | 619,763 | 0 |
| anybody, once all have met | 1,000,000 | 451,347 | 0 |
| anybody, at any time: the control | 5,000 | 2,806 | 131 |

CI runs the control, and 20,000 of each of the others, in 5 s. Six bugs were planted in the source by hand:

| planted bug | histories with two successors, of those 40,000 |
|---|---|
| a host accepts before its ranks have called, as in 0.4.1 | 58 |
| ranks without a roll save no vote | 1,193 |
| a host votes before all its ranks are back | 28 |
| no name is refused | 369 |
| a proposer ignores what was accepted | 6,275 |
| it takes the first accepted value, and not the latest, which the walk of all states misses | 53 |

**A wrong guess.** Uniform faults found the real bug once in 40,000 histories. Cutting off the first host that decides, and having one rank call only then, made that one in 345, in an eighth of the time.

The search leaves out newcomers, and the `Service` that routes messages and answers for parent groups. `weft soak --elastic` has those.

## A reboot

A daemon's records of its ranks are in memory, so a reboot hid a reused id. Syncing each join had been ruled out, since every group would wait for a disk. But by step 5 only a rank that has *called* can have voted, and calls are rare.
A daemon now writes each such rank to `past-voters` in its state directory, and takes a later join of that rank for a replacement. It keeps the last 1,024 at least.

The vote does not wait for that sync, or a hung disk would cost a host its place in a job that keeps the rules. The case `reboots` of `test_a_rank_that_rejoins_gives_no_second_successor_to_one_that_met_nobody` fails without it.

## What is left

Let ranks 0 and 1 go on without 2, which has met nobody. Host 1 reboots with an empty or old disk, or before that sync, or with a disk that takes over a second to answer. A new process joins there under the old id, and it reaches only rank 2. Those two see just what they would if rank 0 had been lost at the start, when they must go on.
`tests/open_bugs/reused_id_splits_a_new_group.py` shows it. None of these mends was built:

| mend | why not |
|---|---|
| No vote before the roll call | A loss in the first step would end the job again |
| A date in the id, and no vote without a roll on a daemon that is younger | Safety would rest on clocks, and milliseconds take 32 of the id's 96 secret bits |
| Every majority without a roll must hold the process that drew the id | Losing that one host would end the job, and a launcher may draw the id |
| No vote without a roll on a daemon whose disk is new or restored, until it has asked the other hosts | Every daemon of a new fabric is such a one, so a loss in its first step would end the job |
| The controller keeps the past voters too | A vote would wait for it, or else the same history passes while it is away |

Each of these stops rank 2 in some history in which all keep the rules and it must go on, or leaves the hole. That is no accident, since neither it nor the new process holds anything that differs between the two.
