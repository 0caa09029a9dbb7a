# An aimed audit of what was added after `8f8b5cc`

> **Proof.** Where features that were written side by side meet: four defects mended, two limits stated, and the ideas that came to nothing.

## The problem

One outcome for each operation, replay protection, key rotation, tenants, changes of cabling, relief for slow cables
and lanes were written side by side. Random faults had twice found nothing where aimed tests then found nine defects. So a reader who
had written none of it looked for a wrong success, lost data, a way from one user to another, a crash or a hang, above all in shared memory
and where two features meet, and tried to reproduce each idea. [The black-box audit](../tests/audit/README.md) also gained five episodes.

## What was found

No way to a wrong result of a collective, to lost data, or to another user's bytes or the key.

| defect | how it showed | mend |
|---|---|---|
| One tenant could make every other user's files fail. The receiver kept each changed folder open until its sync, and a name can make 120 | 500 deep names held 19,999 descriptors, and a bystander's sends failed with "Too many open files" | At most 128 folders are kept for a sync. Beyond that the whole file system is synced |
| A daemon that was stopped while a send waited for its turn used freed memory. That send keeps its client's memory, whose deleter pointed into the server of clients | Nothing, until freed memory was spoilt; then `weftd` crashed on SIGTERM | The deleter shares what it needs |
| Each user id that formed a large group left a planning thread for ever, and a worker whose thread could not start ended the daemon. A user with rootless containers has 65,536 ids | 60 ids left 60 threads | Idle planners end, and a worker with no thread runs its jobs in its caller |
| After a restart the first sync searches every folder, tenants' too. A tenant could make that endless, cut it short, or have it fail for good by swapping a folder for a link to `/proc` | By reading only | The search is bounded, and falls back on syncing the file system |
| Files know their sender by its number, which a change of cabling alters and reuses | A host that had moved had its retry delivered twice. A new machine was told "saved" for its predecessor's identity | [Hosts are known by their first names](numbers-are-addresses.md) |
| A daemon that restarted with a disk from before a peer was cabled, and at first heard from nobody, dropped its work with that peer | A send was refused. A sum stalled for good, since its sender kept the empty set of paths that it began with | Work waits for a newer plan while the host's own may be old; `test_cabling.py` |
| With K lanes, files got 1/K of their share of a busy link | In the audit with three lanes, 4 MB took 40 s at 100 Mb/s | Files have K times their weight on the one lane that they use; `test_api_progress.py` |
| The collector removed the note of a name that a send, whose rename had once failed, had just written again | Soak seed 700006672: a later send was refused in favour of that earlier one | A note goes only if it is still old |
| A tenant's share of the disk counts only its folder, out of which it can move files | By reading only | **Not mended**; [stated](../docs/threat-model.md#where-it-stops). A daemon without privilege cannot give files away |

A limit on the depth of names would also have mended the first. It was passed over because it refuses names that are fine, and still
lets 1,024 transfers hold many thousands of descriptors.

Lanes and relief did not fit together: a side lane can finish its slice under a plan that is then given up, and would vouch for it
under the next. So [with several lanes](../docs/clusters.md#lanes) no host proposes a new plan once an operation is under way.

The audit itself had three faults. It read the verdict "too slow" as "too". It compared offsets across lanes. And it demanded the same bits of `auto` on every run, which is no longer promised beside a
slow cable; see [replaced-tests](replaced-tests.md).

## What was tried and found sound

| idea | how it was tried |
|---|---|
| A plan with relief or lanes outgrows the workspace, has a gate between lanes, or has streams that do not pair up | 635,000 plans, 19,000 of them with relief, for drawn fabrics of up to 16,384 hosts, payloads, rosters and sizes |
| A host thinks that it still holds back input which it has also sent, as recursive doubling would, and gives up a plan that another host has finished | The same plans: `auto` never does both at a size that may be relieved |
| Hosts end under different plans when daemons restart | The *slow cable* episode, in which the bits do change, and equally on all ranks |
| A woken daemon writes or sends buffers that were given back; a socket's queue keeps pointers into them | The *daemon wakes* episode; reading |
| A rotation, a change of cabling or replayed packets disturb work while hosts restart | The *new key*, *recable* and *replay* episodes, with one lane and three |
| A send succeeds without its receive when daemons die, as opposed to freezing | `hasty_job.py` through 960 kills and 146,000 requests, with one lane and with three on threads |
| A change of plan is lost while a large group plans on its own thread, or spoils averages or sums in place | 83 ranks on six hosts, whose cables slow and whose daemons die or freeze |
| A lane's thread misses a new key | Ten rotations in a row under sums, with four lanes on threads, while daemons die or freeze |
| A nonce repeats across lanes, rotations, or a key that is put back | Reading: each socket draws its session, and counters run on through all of them |
| A host that moves to another leaf cannot start with its old disk | Tried; it starts |
| A tenant passes huge pages, a false record of a plan, or text that is not UTF-8; has the daemon open `/proc/self/fd`; or finds a name whose note is another user's | Reading |
| Two lanes' threads share a packet's count of references, or take locks in a circle | Reading |

One **wrong guess**: the crash at shutdown first seemed not to be real, since the test passed with `MALLOC_PERTURB_`. The allocator's
cache for each thread does not spoil what it keeps, and had to be switched off too.

## A second pass, over what was written after the first

Another reader took tickets, hosts' keys, the mends above, slices that resume complete, the places of tenants' files, and acknowledgements' turns on a choked cable.

| defect | how it showed | mend |
|---|---|---|
| The library repeats a waiting call to a restarted daemon, and that order has only the receiver's number. If no journal bound it, it went to whichever host had the number by then | A send returned success with its 60 MB saved on the wrong host. A cancellation was confirmed by a host that had never had the file | The daemon notes the receiver's key in the call's slot, where the next daemon finds it. No packet changes; `test_renumbering.py` |
| The plan forgets a first name with its host | A host that was renamed, removed, and added again under its new name had its retry delivered twice | Later: the plan now [keeps the names](../docs/cabling.md#a-name-is-a-host) of hosts that have left |

The ideas about tickets were tried with the C API on four real hosts. With a ticket's fingerprint ignored, the second of them got a wrong success within seconds, so tickets were in use.

| idea that was found sound | how it was tried |
|---|---|
| A ticket gives a wrong result or a failure when daemons die or freeze and ranks are late | 218,000 small requests of six kinds, up to eight at once, through 425 kills and freezes: with one lane on links that lose, repeat or reorder packets, and with three on threads |
| A replay redeems a ticket | In simulated time only: `weft soak --repeats --first 910000000 --seeds 4000` |
| After a run of equal calls, a rank that calls otherwise, aborts or comes after the timeout is answered by a ticket | 1,274 requests. No call that differed succeeded, and every success had the right bytes |
| A rank that rejoins is answered for its predecessor, or takes its data | With the daemon restarted or wiped, before and after the peer's call. All were refused |
| A ticket that makes way takes held data with it | 1,500 groups on two hosts, of which each was late in turn |
| A rotation of the key spoils held data | Six rotations under 8,000 requests |
| A lane confirms the last slice of a resumed receive that could still be given up | `resumed_slices_test.cc`, which runs a lane whenever the first lets go of it, and fails without `count_complete_slices` |
| A ticket serves another tenant or a renumbered host; work waits for a plan for ever; a note or a tenant's place is removed too soon; an acknowledgement leaves before its claim | Reading |

## A third pass, over what was written after `323533c`

A reader who had written none of it took the opening barrier, the lock for each file name, the memory of renames, past names, a packet's age, the plans for small tensors and PyTorch's gather.

| defect | how it showed | mend |
|---|---|---|
| Two plans can have streams of the same bytes, which one means as a partial sum and the other as the result. On three hosts, leaders and recursive doubling do | One daemon was restarted with a `packet_cost` that the others lacked. Ranks put in 1, 10 and 100, and one succeeded with 11 or 211. So it went in 8 of 12 groups of three hosts | The plan that `auto` chooses is part of every stream's fingerprint, so the call fails as a mismatch; `test_small_tensors.py`. The patterns *inside* two levels are not part of it. By reading, they could be confused only where `link_rate` or the delays differ between hosts and a hop takes less time than one packet |
| A cable at 5% towards its host could still [stall an operation](slow-cables.md#a-cable-that-crawls-before-any-train-has-measured-it) that follows a small one, as a first collective now does | `test_progress_is_heard_along_a_chain_of_waiting_hosts` timed out in 2 of 240 runs, and in none of 384 with the opening barrier taken out. Before `6caaacc` it did in 48 of 48 | Repeats that only an open has prompted are bounded. It then passed 1,300 runs, beside 8 failures in 1,300 without |
| `formerly` can give one host a past name of another | `weft cabling update` accepted it. If the first host later returned under that name, it would be taken for the second | **Not mended**; [stated](../docs/cabling.md#a-name-is-a-host) |
| The opening barrier takes one of a client's 1,024 requests | A new group of three hosts took 1,023 | [Stated](../docs/api.md) |

| idea that was found sound | how it was tried |
|---|---|
| The opening barrier hangs, fails for a mere restart, or lets a successor have a predecessor's bytes | 6,378 requests of new groups on real daemons, with one or two ranks on a host. Ranks started, daemons died and ranks were replaced, in a random order |
| Barriers of groups that abort or are left use up a client's requests | 1,300 groups on one client |
| An id with any round trip, or leaders, give a wrong or unequal result, too little workspace or a crash | 3,309 reductions without a packet cost, and as long a run with each of two costs: 1 to 12 hosts, ids made by hand, and daemons killed |
| A name's lock is never released, or a dropped rename overtakes the next send's; a remembered rename is stale; two runs' ages are confused; gather or scatter overwrites its input | Reading |
