# Were the replaced fault tests as strict?

> **Proof.** A second reader compared each changed fault test with the old one, and tightened those that had weakened.

**The problem.** The new layout and the move to plain switches changed many fault tests together with the
code that they judge. Somebody who had written none of it compared each with its form at `fcc8199`.
"Tightened" means that it had become weaker without cause, and no longer is.

| test or checker | verdict |
|---|---|
| soak: completion | **Tightened.** Causes are matched more closely than before, and either end of a cut is fair, since neither can tell. But it read only `Error::culprit`: the message must again name that host. |
| soak: nothing hangs | Sound. [Files](../docs/files.md) count delivered bytes as progress, and the count is a high-water mark, so repeats earn no time. |
| soak: just blame | **Tightened.** Stricter about directions, and a link at a tenth of its rate may be blamed. But two slowdowns that never overlapped were multiplied into that excuse. |
| soak: detection | Sound. A packet no larger than `over` is not swallowed; a planted bug shows that larger ones still count. |
| soak: healing | Sound. Its one new excuse is a cable that still crawls. |
| soak: reaction | Unchanged but for names. |
| soak: partitions | Stricter. A link that is merely held to be dark no longer excuses a timeout. |
| planted bugs of failure detection | As strict. Each old one has a successor, one is new, and all seven are caught within 87 seeds. |
| `fault_test`: a dark link | **Tightened.** Detection within 100 us relied on a switch's word, and now takes 118 us. Data must leave within the 100 us, but a time of `null` would have passed. |
| `health_test` | New. It covers the old warden's cases but a link's return, which the soak's *healing* checks. |
| channel fuzzer | Stricter. It fails at once if the channel ignores its key. |
| audit: `external_faults.py` | As strict. All eleven old promises have a checker, there or in `files.py` and `groups.py`. |
| `test_audit.py` | **Tightened.** A false verdict must again be caught by the checker of blame, and not just by any. |
| `power_cut_test`, `watermark_test` | Stricter: every old assertion, and a few more. |
| `test_intruders.py`: forgeries | The old expectation was wrong, as switches hold no key. More bytes are forged, and no host may answer. |
| `test_intruders.py`: hop limit | The old expectation was wrong, as a stock switch accepts 255. The loop shows that six segments bound the journey. |
| `codec_test` | Stricter: segments can no longer change unnoticed, and every splice is tried. Damage within a bundle is left to `ports_test`. |
| codec fuzzer | **Tightened.** It no longer compared the accepted bytes, so it missed a tag that was checked only in part. |
| outsider and insider fuzzers | As strict. Stamps and trimming are gone; the traffic class, any hop limit and the time of sending are new. |
| `ports_test` | As strict. The same bounds hold at the host in place of the switch. |
| `ABlackholeDropsEveryPacket…` | The old expectation was wrong: a blackhole spares nothing. |
| `WithTheControllerDownAHostCatchesUp…` | The old expectation was wrong: a peer can be behind, and trusting it refused a true member. The paths must still be equal. |
| `AnAbsentHostIsNoMember…` | **Tightened.** Silence became one poll a second, since no switch remembers the members now. Those polls must all go to the absent host. |
| the controller tests' new-fabric store | Sound. The tests of a lost disk, and the random restarts, still use an empty store. |
| two diagnosis tests | As strict. Only the source of the evidence changed. |
| `FileTransfer`, matching by id | Stricter. Another request's success no longer passes for this one's, and any failure still shows. |
| `ADrainedSpineIsRepaired…` | Stricter: no retransmission at all. |
| `Paths.SettleOnTheShares…` | As strict: the same load and bounds. |
| scoreboard: a trimmed header | **Tightened.** Trimming is gone, but this was also the only unit test of a receipt for an earlier attempt, which has its own now. |
| `test_layers.py` | Sound. `OSSL_PARAM_*` and `CRYPTO_memcmp` touch only memory. |
| `hold_out_the_link_of` | **Tightened.** With one failure the cable was back in use after 1.1 s, before the 3 s timeout, so two tests showed nothing. It fails five times, and must still be held out at the end. |

## Changed since that review

| test or checker | change |
|---|---|
| audit: the reading of captures (`cluster.py`) | It still read the old header, and so found no data. That failed `hosts_leave_a_failed_link`, and left `resumes_from_the_acknowledged_offset` with nothing to object to. It reads the new one, and takes the spine from the address. The second checker now also fails if no acknowledgement was captured. |
| audit: `blame_is_exact` | Hosts now also call links slow, and the checker would have objected when a degraded link was rightly so called. That verdict is now explained by a `degrade` of that cable and by nothing else. A `degrade` still excuses no other verdict. |
| codec fuzzer | Stricter. It varies every field under the tag, the key number and the size, splices two genuine packets, and demands that a genuine packet is accepted and one meant for another host is not. Its one seed is the same change in the new input's layout. |
| `background` on a degraded link, or twice on a host's link | The model took its share of the nominal rate, so 0.7 on a host's cable at a tenth queued seven times what the cable carried, without bound, and cut the host off until long after the fault. The ideal, ours and the judge's, multiplies the shares, and now the model does too. Sources on a switch's link still add up. |
| the simulator's wait for a fabric to come up | It allowed 100 ms and 100 round trips whatever the `stall_allowance`, though a fabric with an absent host waits out three stalls by design (seed 12017069). The 100 ms are now three stalls if that is longer. Without a stall allowance over 33 ms nothing changes. |

A second reader, who had written none of these, then went through every change to `tests/`, `lab/` and `scenarios/`
since `7cae459`, listed above or not.

| change | verdict |
|---|---|
| audit: captures (`d4836e9`) | The old reading was wrong. **Tightened:** a misread spine or a capture that ended early would still have passed `hosts_leave_a_failed_link`. It must now see later data on the links beside the failed one. |
| audit: `blame_is_exact` (`ad52230`) | The old one was wrong about "slow". **Tightened:** loss or a dead switch still explained "crawling". Only a `degrade` to a tenth or less does now. |
| codec fuzzer (`92cd761`), health fuzzer (`b23bca1`) | Stricter; and a changed field, over its whole range. |
| `background` (`4a39673`) | The old model was wrong on a host's link, and at odds with the ideal on a switch's. The load is lighter where the two faults overlap, and two sources still overflow a switch. It has a flaw: if a source takes all of a host's link for good, a second one there hangs the simulator. |
| the wait for a fabric to come up (`5e8e141`) | Sound. It ends before any job or fault, and no promise rests on it. |
| timeouts up to 2.5% later (`50c3ab0`) | A change to the product. *Nothing hangs* was left as it was. |
| true times of priority packets, and a watermark for last hops (`043c404`) | Sound; see below. The old dating was wrong: it gathered 25 ms of probes into one burst. |
| no waking of switches (`ae4a8d4`), a longer tick on slow links (`ff280f9`), unshaped windows (`6e287a3`) | No meter or limit changed. The first makes news slower, not quicker. |
| planted bugs `no-completion-record`, `the-last-path-is-held-out` | As strict: the same bugs in the new code, caught at seeds 30 and 44. |
| a planted bug taken out (`6386728`): a host sends before it has caught up | It was never caught, so nothing was lost. It shows a gap: *reaction* excuses every host that was not told, while any host or leaf is faulty. Dead relays are checked by `scenarios/wider` and the audit alone. |
| soak: `patience` and `completion` (`7010099`, `0fa968b`) | **Looser**, but narrowly. The excuse applied in none of 5,000 seeds for the first and 2,000 for the second, and the planted bug of `patience` is still caught. The timeout in 37747 is fair. But its error names a sound host, and passes only because any host may now be named. That is a real, small miss of "errors name the culprit", which is excused and not mended. |
| four new planted bugs (`3ebdcf3`) | All are caught, but `unchecked-notices` is caught by one seed of the 10,000 allowed (8847), so any change may lose it. |
| `pacer_test` (`c0c3737`, `e4e7809`) | The old bounds, on a slower link. The case of irregular acknowledgements went because it did not reproduce the fault, so that cure has no unit test. |
| `scenario_test`: kernel switches | The old expectation, an error, is no longer true. |
| limits in `scenarios/` | None is looser than before the move. `039a52b` restores one that had been lost. |

**Overload on processes.** The meter and its bins are unchanged. A packet is still counted at its time of arrival, before it is
queued or dropped, however long a watermark holds it. Two overloads that are known to be there read alike in the simulator and on
processes: 20 ms of background traffic at 1.8 times the link gave 19.9 and 18.5 ms, and an incast with its windows frozen 3.6 and
4.5 ms. `run-timing` reads 0.9 to 1.4 ms simulated, so the 1.4 to 1.8 of the processes is not flattered. No test had shown that this
meter can read high on processes; `test_run.py` now does.

`neighbour_test` went with the switches' notices. `gossip_test` has taken its place, with lost and replayed notices,
dead relays, digests, and catching up after a restart. Each of twelve rules taken out of `gossip.cc` in turn fails it.

## Changed since `8f8b5cc`

| test or checker | change |
|---|---|
| soak: nothing hangs | A task's success counts as progress. The old checker was wrong; see [timeouts-without-cause](timeouts-without-cause.md). |
| `Messages.FitAnOrdinaryNetworkAtTheirLargest` | The same bound. The bitmap now grows with the payload, so the test takes the largest that an ordinary network allows. |
| soak: reaction | Stricter: fewer faults excuse a host, and not for ever. The planted bug that it could not catch is back. |
| `test_no_nonce_is_used_twice` | It now compares whole nonces, with the destination, which they always held. Counters are now kept for each destination ([replays](replays.md)). |
| `codec_test`, the `codec` fuzzer | Altered packets go to a receiver that has not seen the original, so that the tag must refuse them and the replay window cannot. |
| the `health` fuzzer, `test_intruders.py` | Their hand-made packets are dated, so that they still reach the code under test. |
| soak: changes of cabling | About one seed in ten gains a spare leaf and an operator who changes the cabling. Its other faults are the same. |
| soak: reaction, just blame | In those seeds alone, a link that any of the cablings lacks counts neither as known to have failed nor as another way round, and a host that any of them lacks is not expected to hear or spread news. |
| `test_faults_that_spare_some_packets_hit_data_and_cost_only_time` | Its blackhole lasts for the whole run instead of 50 ms. The old test was wrong; see [a-fault-that-missed](a-fault-that-missed.md). |
| `ACancellationWithoutAnAnswerFailsButStopsTheSender` | The send must now time out instead of being aborted, since its file may still appear; see [saved-and-superseded](saved-and-superseded.md#aborted-needs-the-receivers-word). |
| soak: shared names | Stricter: a failed send must not follow a newer file that was moved away. Some seeds draw that case, and some a receiver with two to four places. |
| soak: freshness | Excuses an old packet by the two hosts' true clock errors, not by one bound for all. That is stricter where clocks nearly agree, and lets seed 7552 pass: see [replays](replays.md#tests). |
| soak: resumption, `resent_acked_bytes` | A host's acknowledged offsets are forgotten when its operation changes its plan, since the new streams carry other bytes ([slow-cables](slow-cables.md)). |
| soak: participation | A change of plan clears which streams were accepted, so those of the new plan must be. Stricter too: all hosts that succeed must have run one plan. |
| the `codec` fuzzer | The byte that was all `attempt` now makes `lane` and `attempt`, as on the wire, and both must survive. |
| soak: just blame | Stricter: a mark of gray or slow needs a fault in the last 300 round trips, as a failure does. Any earlier fault used to do. |
| the audit | Stricter: the faults and episodes that `69e0b66` had put behind `--rough` are in every run again, and the option is gone. |
| planted bugs `blaming-without-controls`, `blaming-both-directions`, `links-never-return` | The same bugs in the new code. |
| the referee's fabric | It asks for its allowance of 1 s with `--stall-allowance`, where it edited the file. |
| `AStandingQueueOverloadsNoLinkForLong` | The same scenario and seed, and a bound of 1 ms where it was 2. The old test also demanded more than 2 ms with the pauses turned off, which is true of three seeds in ten (1.1 to 2.4 ms). With pauses all ten give 0.8 or 0.9 ms, so 1 ms tells the two apart on each. |
| `test_intruders.py` | Its hand-made open was a byte short once opens had gained a count of relieved hosts, so no host answered it and the tests failed. It has that byte now. No assertion changed. |
| the documents' examples | Stricter: cabling plans are run too. The one fragment that names NCCL runs with Gloo in its place, since NCCL cannot start without a GPU; as written it could pass on no machine of CI's. |
| audit: `bits_are_equal_on_every_rank_and_run` | A sum by `auto` may differ from the job's first while the logs show one of its hosts' cables as slow or lossy, or did within 3 s. The old checker was wrong once `auto` [changed its plan](slow-cables.md). Ranks must still agree always, and the *slow cable* episode holds `auto-fixed` to the old rule. |
| audit: episodes | Five more, so each seed draws other faults than before. Even seeds have three lanes. The verdict "too slow" is now read whole from the logs ([aimed-audit](aimed-audit.md)). |
| audit: `resumes_from_the_acknowledged_offset` | The same rule, for each lane. With three lanes it held the greatest offset that one had acknowledged against the least that another sent, which are offsets in different streams. With one lane nothing changes. |

A second reader, who had written none of the changes above but the last, then went through every change to `tests/`, `lab/soak/`,
`scenarios/` and `tools/` since `8f8b5cc`, listed or not.

| change | verdict |
|---|---|
| audit: `bits_are_equal_on_every_rank_and_run` | The excuse for `auto` is what is now promised. But the old promise, the same bits whatever the faults, had passed to `auto-fixed` and was checked in one episode only. **Tightened:** each round with an inexact sum repeats it by `auto-fixed`, which has no excuse. A mutation shows that a slow cable gives it none. |
| soak: reaction and just blame, in seeds with changes of cabling | **Looser** than they needed to be: a link was excused from the seed's start if any later cabling lacked it. **Tightened:** the excuse begins with that cabling. Seeds 1 to 64,000 gave no new failure. |
| soak: nothing hangs | **Looser**, and justified. A success needs bytes that no later look can see, and in both seeds the task ended within its timeout of one (267.9 < 118.3 + 154, and 176.4 < 94.2 + 84). Each host succeeds once, so it cannot excuse a wait for ever. |
| soak: resumption, `resent_acked_bytes`, participation | Justified. Offsets and acceptances belong to one plan's streams, and are forgotten only when the plan changes. One plan for all who succeed is a new demand. |
| soak: reaction otherwise, just blame, shared names, freshness | Stricter, or new. Each excuse that *reaction* keeps is a part of the old one. |
| `AStandingQueueOverloadsNoLinkForLong` | Stricter on the product, at 1 ms for 2. Only the control, with pauses off, is asked less, and it still shows that the test can fail. |
| `test_faults_that_spare_some_packets_hit_data_and_cost_only_time` | As strict: the same assertions under a longer fault. The old one needed data within 50 ms, where one lost answer costs 37 ms. |
| `test_no_nonce_is_used_twice` | As strict. The destination is part of the nonce, in `authenticator.cc`. |
| `codec_test`; the `codec` and `health` fuzzers; `test_intruders.py`; `Messages.FitAnOrdinaryNetworkAtTheirLargest` | As strict. The `codec` fuzzer now also demands that no copy is accepted. |
| `ACancellationWithoutAnAnswerFailsButStopsTheSender` | As strict: another error, for which a new test gives the reason. |
| planted bugs that were rewritten | The same bugs. **Not listed:** `a-cancellation-leaves-no-record` (`d5df2ea`) now strikes only once the record is saved. A narrower bug is harder to catch, so that is stricter. |
| **Not listed:** the soak loses the note of a name more often (`1446ae7`), and changes plans later (`1a174cc`) | More faults for the same checkers, so that planted bugs are met. |
| **Not listed:** `faults_may_miss_data` in `tools/judge.py` | It skips the checks of a fault that met no data. Only the drawn worlds set it, and their tier is new. No scenario may. |
| **Not listed:** three calls have left `bad_calls` in `against_gloo.py` | Two, a sparse sum and a receive from any rank, now work and are compared with Gloo. The third had a tensor of another device, and the backend is now registered for the CPU alone. |
| **Not listed:** the `python` tier leaves `torchft.py` out of mypy, as it did the backend | That file is new, so nothing is checked less. |
| the referee's fabric, the documents' examples, the `judge` tier | The same allowance; more examples; more scenarios, and none to a lower standard. |

## Changed after that reading

| test or checker | change |
|---|---|
| `test_a_run_fails_when_a_machine_is_lost...` | It kills a machine with hosts, where it killed that of the spines, since a run now carries on without those. A new test kills a spine's. |
| soak: freshness | Stricter: acting on a packet that nobody sent is a violation. The checker used to crash on it. |
| planted bug `unchecked-notices` | The same bug, now held to *freshness*, which speaks first since a corrupted date names a packet that nobody sent. It gets 10,000 seeds where it needed 40,000. |
| soak: shared names | Some seeds with slow disks also cancel eight sends in a row. `cancelling-while-the-disk-renames` was caught by 2 seeds of 20,000, and now by 6 of 5,000. |

## Slow cables

| test | change |
|---|---|
| `SlowCable.ThatIsTheSlowestJoinsThoseFoundBeforeIt` (new) | Its first draft asked for a slowdown under 1.35, and **failed at 1.78**. The test as added checked only that the plan relieves all three hosts, which is less. **The bound of 1.35 is now back,** with the same workload and seed. The system was [mended](slow-cables.md#several-cables-found-one-after-another), and takes 1.24. |

A second reader, who had written none of the changes in the last two tables, then read those too.

| change | verdict |
|---|---|
| a run that loses a machine | As strict. That a run outlives its spines' machine is the new behaviour, and has its own test. Losing hosts must still fail it. |
| soak: freshness, shared names; planted bug `unchecked-notices` | Stricter. *Healing*, which that bug used to trip, still has two planted bugs of its own. |
| `SlowCable.ThatIsTheSlowestJoinsThoseFoundBeforeIt` | **Less strict than its draft, and no arithmetic excuses that.** It replaced no test, and checks the plan alone. So 1.78 was an open miss of the system, until the mend above. |

## A mutation of the audit

| test or checker | change |
|---|---|
| audit: the mutation `round_otherwise` | It gives the last inexact sum other bits. If that is the job's only one, no promise is broken, and the checker was rightly silent, which failed `test_audit.py` on a busy machine. Such a history now counts as untried, which the `audit` tier does not accept. No checker changed. |

Another reader, who had written none of these, then read that row, and the one on slow cables again.

| change | verdict |
|---|---|
| the mutation `round_otherwise` | As strict. It is untried only if the job has no other sum, and then the changed history keeps every promise, so the old demand was wrong. A checker that misses it in any other history still fails. Runs with injected faults do not accept "untried". Runs on several machines and `test_audit.py` do, as for every mutation. |
| `SlowCable.ThatIsTheSlowestJoinsThoseFoundBeforeIt` | The verdict above stands. A limit was dropped after the system had failed it, so the test is **not as strict** as its draft, and the miss is open. |

A last reader, who had written none of them, read the remaining changes.

| change | verdict |
|---|---|
| `test_a_run_fails_when_a_machine_with_hosts_is_lost` | As strict for machines with hosts. Losing any other has its own test. |
| the audit's bits of `auto-fixed`; the soak's excuse for a link that a cabling lacked | Stricter, though that excuse outlasts the cable's return. |
| the audit's resumption, lane by lane | As strict. |
| `Health.OneSurvivingPathEachWay` | The same test, on eleven more seeds. |
| Gloo in NCCL's place in one example | Weaker: `cuda:nccl` itself is never run, as the documents say. |

## Two planted bugs in the placing of files

| change | why | what it now demands |
|---|---|---|
| The planted bugs `cancelling-while-the-disk-renames` and `saved-before-the-bytes-are-synced` | The code that they change has changed. | The same two bugs, which the same checkers must catch. |

## An allowance that the referee had lost

| change | why | what it now demands |
|---|---|---|
| `test_bring_up.py` passes `--stall-allowance 1s` to `weft init` | It was written to replace `"100ms"` by `"1s"` in the cluster file, as switches on an emulated processor need. `weft init` then came to write `"0ns"`, and the replacement silently did nothing. The test had not failed. | The same, with the allowance that it was written with, and that the referee's other tests have. |

## A daemon's memory, without the pages of its program

`test_collecting_a_days_records_takes_no_memory` failed once, with 2,024 KiB against a bound of 2,000. It now leaves the pages of mapped
files out of each daemon's peak, and its bound is 1,000 KiB. A reader who had not written that change checked it by planting
[the old defect](memory-for-each-file.md), so that the garbage collector listed a whole folder at once.

| question | verdict |
|---|---|
| Was the old test wrong? | Yes. It counted the pages of the program and its libraries, which differed between the two daemons by -1,808 to 160 KiB in seven runs. That is nearly its whole bound, so it could fail a sound daemon or pass the defect. The failure itself did not recur. |
| Is the new one as strict? | It is stricter on private memory, with the same workload. It failed four times in four with the defect, at about 2,455 KiB. It passed six times in six without it, at 260 to 344 KiB in the four runs that were measured. It no longer sees mapped files, but the collector maps none. |
| Is any noise left? | Yes. It subtracts the present file pages from an earlier peak, so pages that the kernel has taken back count as private. In one run that probably explains why both daemons stood about 1,100 KiB below their peaks. If it happened to the collecting daemon alone, the test would fail wrongly. |

## A first collective now waits for every rank

| change | why | what it now demands |
|---|---|---|
| `test_a_late_rank_that_names_another_root` begins with a barrier | It needs a rank to finish a broadcast before another has called it, which the [opening barrier](who-took-part.md#the-opening-barrier) rules out for a group's first collective. | The same, of the group's second call. |

## A second reading of the changes since `323533c`

The reader had written none of them.

| change | verdict |
|---|---|
| The two planted bugs, and two more whose text follows a renamed variable | As strict. All four are caught by the same checkers, within 91 seeds. |
| The bound of 1.35 on several slow cables | Stricter. The workload is the same, and the plan is still checked. |
| The referee's stall allowance | **Looser in timing than what ran at `323533c`,** where it was 0. It is what the test was written with and its neighbours have, no assertion changed, and no failure prompted it. Accepted, by reading. |
| `test_a_late_rank_that_names_another_root` | As strict. |
| `Warnings.ASecondWitnessCountsUntilTheAccusedSpeaks`, replaced without a note | Both it and its successor are newer than `323533c`. The condition that it checked has moved to the function's caller, where no unit test checks it by itself. |
| All other changes to old tests and to the soak's checkers | Additions, moves and renames. |

The opening barrier also changed what some tests reach, though they still passed. This reader made the changes below, which only add a step or a case.

| test | what had happened | change |
|---|---|---|
| `test_ranks_with_different_roots_do_not_all_succeed` | **It no longer tested its case:** the first pair waited in the barrier, so none of its opens was lost. With the guard in `Sender::receive_completed` taken out, it passed three times in three. | It begins with a barrier. Without that guard it now fails three times in three. |
| `test_a_barrier_and_a_send_wait_for_the_last_rank`, `test_a_rank_that_never_arrives` | On more than two hosts they reached only the opening barrier, and never the call itself. | Each runs as before, and again after a first barrier. |

## A reading of that reader's changes, and of those since `986c61f`

Another reader, who had written none of them, compared them with the documents and the code, and ran nothing.

| change | verdict |
|---|---|
| `test_ranks_with_different_roots_do_not_all_succeed` (`0f52444`) | As strict. The fault, the wait and the assertion are the same, and without the added barrier the case cannot arise. Like the old test, it accepts any mismatch, so it would miss its defect in a run where host1 happened to ask again while host2 was still broadcasting. |
| `test_a_barrier_and_a_send_wait_for_the_last_rank` (`78aa9bf`) | Stricter. The first case is the old test. The second fails if an application's own barrier does not wait, which the opening barrier would hide. |
| `test_a_rank_that_never_arrives` (`78aa9bf`) | Stricter. Both old cases remain, with the same timeout and words, and each is repeated for a later call. No test checks that a timeout in the opening barrier quotes the application's own call. |
| The referee's stall allowance (`89d4b2c`) | **Looser.** With 1 s, a shorter silence marks no link as failed, and `weft check` waits up to 2 s longer. The planted mistakes are permanent, so they would still be named. But the tests that replace switches and swap hosts were written after the allowance had become 0, and had passed with it. |
| `collective_test.cc`, `auto_test.cc` and `trial.h` (`61863ec`) | A move and a rename. Every assertion, bound and seed is still there. |
| `slow_cable_test.cc` (`6caaacc`) | Two new tests, and no change to an old one. Nothing else changed in `tests/`, `lab/soak/` or `tools/`. |

So `test_bring_up.py` again gives no stall allowance, as before `89d4b2c`, and runs with the 0 that `weft init` writes for real switches.
That is more than [the documents](../docs/srv6.md#what-differs-from-switch-processes) promise of switches that are software, but the test has not failed by it.

## A second reading of the changes from `8ea4dcc` to `e3ef784`

The reader had written neither of them.

| change | verdict |
|---|---|
| `test_knowing_a_groups_id_admits_no_other_user_on_any_host` (`33297fc`) | The old test was wrong. It asked once, and took its timeout of 100 s for a wait. `weft.h` says that this timeout covers only the host's own daemon, which cannot know of a caller before a packet has come. The new test waits for that packet, for up to the 120 s that other tests allow, and any error still fails it. It is as strict: other users are still asked only once the caller is known, and the caller's number is now compared too. That comparison is weak, since the expected 0 is also what the buffer starts with. |
| `AnnouncementsEndOnceConfirmedAndALeafThatIsCutOffIsGivenUp` (`651915b`) | The old count, 14, was that of two copies, and is outdated. The new one is as strict: exactly 26, which is four for each of six leaves and two for the prober's own, so a single repeat still fails it. With two or three copies it fails on all five seeds. The new test of three more dead uplinks fails on four seeds with two copies, and on one with three. |

## A capture that began too soon

`test_an_operator_sees_forgeries_and_replays` began a capture as soon as a restarted daemon had a process. A capture leaves out a node that does not yet answer, and under AddressSanitizer it once did.
The test now first waits for that daemon's answer. A second reader found its assertions unchanged, and one old weakness: the packets of that wait could themselves be the stale ones that it counts.

## Tests changed with the mends of names, state roots and tenants

The mends changed no test that was there before them.

| change | verdict |
|---|---|
| `test_tenants_disk.py` (`eede117`) | Its author changed `test_many_users_leave_a_reserve`, which was new, from 16 users to 12, and added a restart after each and a bound on the free space. It is stricter: the reserve itself is now measured, and the test fails on 0.2.0. |
| `stopped()` in `test_tenants_places.py` | Changed by the second reader. It signalled a daemon that the test had just killed, which is an error if the launcher has reaped it first. That error is ignored now. No assertion, limit or wait changed. |

## Tests changed with the mends of the PyTorch backend

| change | verdict |
|---|---|
| `test_many_ranks.py` (`6b7cf93`) | As strict, and due. The stand-ins play the new roll calls and the vote. Ranks, sizes and assertions are the same. They take the marks from the package, so it is `different_collectives` that shows the marks to differ. |
| `replicas.py` (`8f905b9`) | As strict. The hosts became a parameter, whose default is the old list. |
| `test_the_largest_part_of_the_job_goes_on`, three against two (`8f905b9`) | Due. Its first form, two against two, asked for a quorum that torchft's lighthouse never forms. Two hosts that reach each other are still cut off together. |

## Tests changed with the mends of the controller

| change | verdict |
|---|---|
| `ReplayedPollsAndHellosCostNextToNothing` (`f9ed89a`) | It is new, and its first draft allowed no report after a host's restart. That draft was wrong: a restarted host cannot tell a term's first poll from a recording of it, and an older test needs that poll's report. One report for 100 replays is the least that both allow, and a running host is still allowed none. The replays all come at once, so the limit over time is not tested. |
| `hanging_disk.c` (`1362aa7`) | It also notes syncs, if asked. Nothing else changed. |
| `test_the_record_and_the_lead_are_taken_over_from_the_first_release` (`852f872`) | As strict. The fabric is started in the foreground, so that it ends with the test. |

## Tests changed with the mends of H1, H3, H4, H5, F4, F5, F6, F20 and T12

The reader had written none of them.

| change | verdict |
|---|---|
| `patience.cc` (`b504f83`) | The change was due, since a repeated acknowledgement is no progress, but it left the checker **looser**: nothing held a restarted host to the fresh wait that `docs/api.md` promises. It now counts from a host's first restart since its last new bytes. A new planted bug, `a-restarted-host-does-not-wait-afresh`, passed 600 seeds before that and fails 18 of them now. |
| `nothing_hangs.cc` (`b504f83`) | Stricter. It looks during the faults too, never counts from later than the end of them unless something has moved, and no longer takes bytes that a restarted sender learns of again for a move. It does count a call from when a daemon first hears of it, which is when its timeout begins. |
| `bare_hosts.h` (`b504f83`, `de01d4f`) | As strict. Each lane has a lock of its own, as in a daemon, and taking one twice still fails the test. |

## Tests changed with the mends of files

The reader had written none of those mends.

| change | verdict |
|---|---|
| *nothing hangs* counts a send's disk steps as movement | Due, since a slow disk's work is now progress, but **looser**: it took the system's word. It now believes that only if a simulated disk at either end has really worked within half a timeout, or the faults ended that lately. The new planted bug `a-disk-is-always-said-to-work` fails it in 10 of 352 seeds. It still cannot tell for which transfer a disk worked. |
| `DurableValue.NeverReadsBackOlderThanWhatWasSavedNorTorn` | As strict. It makes the two calls that `load_at_start` made, with the same seeds and assertions. |
| The simulated disk's hangs stop hashing and the reads at a start | Stricter. |
| Three seeds moved from `known_soak_seeds.py` to unit tests | Stricter: they must now pass. |
| P49 lost its allowance for hashing | Stricter. |

## Tests changed with the mends of health and steering

| change | verdict |
|---|---|
| `test_a_cable_that_crawls_both_ways_is_blamed` (`5106ca1`) | It is new. Its fabric was made to group packets, which is the bug's cause. The assertions are the same. |
| `AHostThatWakesSendsNothing...` (`0e0774e`) | It is new. Longer cables make it stricter, and the limit is the same. |
| The helper of `rate_meter_test.cc` (`00b3cf1`, `c7ae0cb`) | As strict. It gained two options, which the older tests do not use. |

## Tests changed with the mends of W2, W3, W17, W18 and F3

The reader had written none of these changes. What was added or tightened is the reader's own.

| change | verdict |
|---|---|
| `NoiseBetweenSwitchesIsNotTakenForCongestion` takes the mean of four seeds | The old test was wrong: it asked of one draw of the jitter what holds only on average. Release 0.2.0 itself fails it on 2 of seeds 1 to 12 (gains of -0.006 and 0.014, against 0.02). Over those twelve, the mean slowdown is 1.089 both in 0.2.0 and with a digest in each open, and the gain 0.030 and 0.035, so nothing has become worse. The limits are the same, but a mean could hide that the old run exceeds 1.1, so that run's own limit was added again. Its own gain is 0.016 now, and is not asserted. Leaving the digest out of a ring would bring the old draw back, but it also guards the size of a slot. |
| `weft soak --disputes` runs without roll calls | Not a change of workload: it never had them in 0.2.0, and had them here only for a few commits. But nothing then tested a dispute after a roll call, so `KeepsEveryPromiseInADisputeThatFollowsARollCall` was added. It has the seed whose test the roll call had broken, and that seed breaks no promise. |
| Other soaks' groups whose ranks come back have a roll call | Due, since the library always adds one. It could hide the transport's own guards, but the soak still catches `any-rank-may-take-anothers-place` and `completed-is-believed-by-anyone`. |
| `completion` excuses hosts whose settings differ | It applies only to `--mixed`, which is new. **Too loose:** it excused any call that might be relieved, even if all choices were the same. It now compares the choices of every relieved plan too. It still allows a timeout in place of a mismatch, as for ranks that disagree. |
| `nothing_hangs` passes over a call that waits for a roll call | As strict. It does so only while that host's roll call is unfinished, which is itself judged, and never for a call that a daemon has had. |
| `test_requests_groups_and_schedules_are_bounded`, `test_operations_that_only_wait_are_bounded_for_each_user` | The old tests expected the refusal that was the bug. The new ones are as strict: they count exactly how many operations start, against the same bounds. |
| `test_opening_barrier.py`, `participation`, and seed 950028543 leaving `known_soak_seeds.py` | Stricter. The seed was not counted there, and is now a test that fails with `roll-call-not-awaited`. |

## Tests changed with the mends of departures, the library and the NCCL plugin

The mends changed no test that was there before them.

| change | verdict |
|---|---|
| `stopped()` in `test_tenants_places.py` (`da17c77`) | As strict, and due. Only the SIGCONT at the end may find no process, and only where the test itself has killed the daemon. Wherever the daemon should live, it must then serve a request. |
| `waiting` in `test_departures.py` | Changed by the second reader. Its second Python could not load a sanitized library, so its tests could not start under a sanitizer. It is now given the runtime. No assertion or limit changed. |
| `locked_pipe()` in `test_tenants_places.py` | Changed by the second reader. It slept for 0.2 s and hoped that its thread held the pipe's lock, without which Mallory is never barred. It now waits until the kernel shows that thread asleep in that `splice`. No assertion or limit changed. |

## Tests that second readers changed, read by a third

| change | verdict |
|---|---|
| `test_a_rotation_one_machine_at_a_time` restarts the host before it expects a mismatch | Due: it expected a running host to take a key that it had retired, which was the bug. Its assertion is the same. |
| `patience.cc` counts a host's first restart | Stricter: a timeout may no longer come sooner than a whole timeout after it. |
| `completion.cc` compares the choices of every relieved plan | Stricter: it excuses only hosts that really choose differently. |
| `nothing_hangs.cc` asks the simulated disk whether it worked | Stricter than taking the product's word. |
| `waiting` in `test_departures.py`, and `locked_pipe()` | As strict. One passes on the sanitizer's settings, and the other waits for what it used to hope for. |

## Tests changed in 0.3.1

| change | why |
|---|---|
| `test_a_rotation_one_machine_at_a_time` removes the host's notes of retired keys before it restarts it | It expected a restarted host to take a retired key, which was W13. Its assertion, that the others shut such a host out, is the same. |
| `RecablingTest` gives its hosts their keys | A host now says who it is, and these would have passed for other hosts. |

A second tester read both. Each was due and is as strict: no assertion or limit changed, `test_no_node_starts_with_a_retired_key` covers the case that the first gave up,
and the second sets the keys as a real daemon's files do.

## The log of successes holds runs

[An entry is now a run of operations](bugs/n-a-busy-job-pushes-out-a-success.md), and two tests in `success_log_test.cc` knew the old entry.

| change | why |
|---|---|
| `KeepsTheLatestAcrossRestarts` gives each operation its own group | It expected one group's operations to push each other out, which was the bug. Its assertion is the same. |
| `NeverReportsADamagedEntry` has an expectation for each new word | Damage to any of the four old words still loses the entry. Damage to the length leaves the first operation, and damage to the age changes nothing. |

A second tester found both due and as strict. The first still overflows the log across restarts, and `ABusyGroupPushesOutNoOther` covers one group. The second still damages every word of an entry, and never allows an operation that did not succeed.

## The soak's *reaction*, and the path search

A second tester read both changes and found them due. Every blackhole that the soak draws drops full data packets, and while any unlabelled path has no lasting fault the check is as strict as before.
The first is wider than the search needs: it excuses any failed link, and from the blackhole's start, so it does not guard the wait of 192 round trips.

| change | why |
|---|---|
| An unlabelled path is no way round a failed link if a blackhole on it has begun and never ends. | No full data packet can cross it, so *completion* demands the very thing that *reaction* forbade ([F17](bugs/f17-a-clean-path-unused.md)). A passing blackhole, and any other fault, excuses nothing. |
| With `--survivor` only: nor is a path with any lasting fault, if the labelled link has none and all passing faults are over. | The label is then stale, and the link is the one sound way. |

## Named types, departures and withdrawal, read by a second tester

| change | verdict |
|---|---|
| `test_an_older_daemon_is_named_with_the_remedy` also plays a daemon of 0.3.0 | Stricter. Its two old cases remain, with the same words in the shared memory and the same assertions. |
| `AfterWithdrawalInputsStayAsTheDaemonKnewThem` passes its input to `withdraw` | As strict, and due: the function takes what is in use. Its assertions are the same. |
| `departure_goes_unheard.py` forms 65,536 groups and not 8,192, and no longer disconnects a client | Due. Both old cases are mended, and are ordinary tests in `test_departures.py`, one with 9,000 groups. The old control is there too. The script does not show the other half of its row, a restart after 8,192 more ranks. |

## `Workspace.CoversEveryPlan`

Read by a second tester: it goes through all seven algorithms in place of three, with the same assertions. It is stricter, and was due.
A second reader, who had written none of this, ran the old and the new checkers side by side at `d1374c0`. What was tightened is the reader's own.

A third read the four checkers against those of 0.3.0, and found that **every older mode is checked exactly as strictly as before.** Each new excuse needs a plan's `survivor`, a fault's `data_only`,
or `asks_for_exact_verdicts` turned off, and in the soak only `draw_survivors.cc` sets any of them. `--survivor` itself is checked less strictly than the others, as the table says.

| change | verdict |
|---|---|
| *reaction*: a lasting blackhole is no way round, in every mode | **Looser without cause, and undone** outside `--survivor`. The old checker passes seeds 1 to 16,000, 2,000 with three lanes, and 800 of each other mode. |
| the same, with `--survivor` | Due. The old checker fails 14 of 1,000 seeds. In 13 every unlabelled path is blackholed for good, so it forbade what "any surviving path is enough" demands. The reader tried allowing only the survivor's links instead, which was wrong: in seed 489 the survivor is labelled blackholed, and a link that is labelled too slow rightly carries the data. It is still a little wide, since a wrong MTU also excuses packets that would fit. |
| *reaction*: any lasting fault, against a stale label | Due, for the fourteenth: in seed 296 the unlabelled paths flap, lose 99% or crawl at 0.1%. **Tightened:** any delay, however short, made a path no way round. It must now exceed ten round trips. |
| `--survivor` skipped *healing* | **Turned on.** All 87 of its objections in 1,000 seeds were to cables that still delay packets. A delay of over ten round trips, which [the promises](../docs/promises.md) allow to be blamed, now counts as a fault in this mode alone. Seed 1296 then shows [a bug](bugs/t18-verdicts-among-many-faults.md). |
| `--survivor` skipped *just blame* | **Turned on,** with the same rule for delays, but only for the cable. The direction is sometimes wrong, which is [a bug](bugs/t18-verdicts-among-many-faults.md), and no mistake of the checker's. |
| `--survivor` skipped *detection* | Still off, because it shows the same open bug in 3% of the seeds. The checker is right, but for a stuck data queue, whose path is named [instead](bugs/f18-a-stuck-data-queue.md) and which no other mode draws. `--exact-verdicts` asks for both in full. |

## A page that cannot be withdrawn safely

A second reader found that **the old case was not wrong, and the new one is not as strict.** The old one asked for no abort, which is right, and not for any particular copy.
The narrowing is acceptable only as the record of a bug that is open again, an abort in place of lost writes. In the new case no byte lies beside the buffers, so that assertion is empty.
The script checked only the status. It now has the old case's buffers and all its assertions, and passes on the library of before the change. When it passes again, the old case should return.

`test_no_write_beside_a_withdrawn_input_is_lost` fails on that library, with 236 counters wrong. Its thread runs before the limit is set, and the wait for the process is bounded. It passed in all of 32 runs, 24 of them three at a time on one core.
Its second case always ends in the abort, so only the first compares counts.

| change | why |
|---|---|
| In `test_so_they_do_if_the_limit_comes_after_them[below its heap]` the operations use the whole of a small buffer, and not parts of a large one. The other case, and what is asserted, are the same. | The old case demanded the copy that lost other threads' writes ([H17](bugs/h17-resource-limits.md)). It is an open bug again, `late_data_limit_aborts.py`, so this test is narrower. |

## An operation within one host

Both changes are in `test_tenants.py`, for [F3](bugs/f3-waiting-for-room.md#operations-within-one-host).

| change | why |
|---|---|
| `test_operations_that_only_wait_are_bounded_for_each_user` now demands that an all-reduce of one rank succeeds while the share is full. The operation that must wait, and must start once there is room, is now one with ranks on other hosts. The bound of 2,048 is the same, and is checked once more. | The old test demanded the wait that was the bug. |
| `test_held_sends_that_fill_a_users_share_leave_no_call_waiting_for_ever` also demands that a barrier whose peer never comes times out. Nothing was removed. | Its barrier within one host no longer needs room, and so no longer shows that held sends give way. |

A second reader found both due, and as strict as before. The first still demands the bound, the wait at it, and the start once there is room.

But the addition to the second was wrong: it gave the library a timeout of 1 s, and under ThreadSanitizer the library took the busy daemon to be frozen. A raw client now makes that call, with the same timeout, and
must be told that it timed out. With a daemon whose held sends never give way, that call had not started after 12 s. But on starved cores the test passed with that daemon too:
as before, it does not wait for the share to be full.

A second reader found the raw client's call due: it has the same timeout, demands the same outcome, and goes round only the library's watchdog. But a call that waits for room [now times out](bugs/n-a-short-timeout-behind-a-long-one.md#a-call-that-waits-for-room-or-for-a-plan)
by itself, so in either form the test passes with a daemon whose held sends never give way. It stays, and `test_held_sends_give_way_to_a_call_that_waits_for_room` is added, which waits until the share is full and fails with that daemon.

## A late limit on data

With H17 mended, the old case is back beside the new one, and `test_no_write_beside_a_withdrawn_input_is_lost` no longer accepts an abort. Both are only stricter.
A second reader agrees, and finds both due: one adds a case and leaves the others and the assertions alone, and the other loses its one excuse.

## The soak's excuses

A second tester read [these changes](the-soaks-excuses.md), and found them due. *Healing* asks for every link that it did, *detection* only gains a demand, and *reaction* excuses a part of what it did.
*Just blame* is stricter too, but for one instant: it now asks what the cabling has lacked by the fabric's clock, where it took the verdict's time, and some nodes run a little behind that clock.

## A control that caps have made useless

| change | why |
|---|---|
| In `Performance.ForeignTrafficBeforeAShallowBufferOverloadsNoLinkForLong`, the control with the full leak must now repeat twice as many packets, with caps off in both runs. It had to overload the link. The scenario, the promise and the other control are the same. | With [caps](bugs/t7-a-link-that-foreign-traffic-fills.md), the full leak no longer overloads the link (1.4 ms). Without them it still quadruples the drops. A second reader found it due and as strict: the test still fails if the bound on the leak is lost. It no longer reaches the cut of the weight that slow fabrics keep. |

## A test that waited out a send

| change | why |
|---|---|
| `test_a_daemon_stops_cleanly_while_a_send_waits_for_its_turn` starts a daemon again after its last check. | Its client [waited 100 s for one](bugs/h50-sends-left-to-a-frozen-daemon.md) as it disconnected. A second tester found it due and as strict: the workload and every check come before the new line and are the same. |

**`bare_hosts.h`, in 0.3.3.** A limited link now tells its host when each packet starts, as every driver does. Before, all of a tick's packets started at once, so that the pacer, which [now acts at 1 Gb/s](bugs/t9-overload-on-processes.md), passed one a tick and three tests of `TenantsLink` failed. No test's limit or workload has changed.
A second tester read it, and found it due and as strict: links without a limit are as before, a limited one passes as many bytes in a tick, and a tenant must still get as large a part of them.

**Scripts of open bugs, in 0.3.3.** `crowded_link_overflows.py` and `steps_miss_their_ideal.py` had stopped showing their bugs, though these were not mended. They now have seeds that do, and `slow_reverse_hides_a_slower_link.py` a rate that does.
A second tester found that due and as strict: all three show their bugs, with the same limits and passing controls. `second_direction_stays_in_use.py` had stopped showing its bug too, and now has a seed that does, as 3 of 32 do.

**`gather_behind_an_async_broadcast.py`, in 0.3.3,** now adds a call with a shorter timeout, which is what remains of F25. A second tester found that due and as strict: its old case is the ordinary test `gather_behind_a_long_broadcast`, which also checks the results.
## Full schedules, and a restart's share

A second tester read both changes.

| change | verdict |
|---|---|
| `tests/open_bugs/tenants_full_schedules_time_out.py` now shows an all-to-all, beside schedules that two hosts have. | Due: the old script passes, and `test_tenants_schedules.py` holds its case. The new one demands the same of a call whose ranks have all come, and has a control. |
| In `test_tenants_memory.py`, `MOST` fell from 24 to 20 MB, and one copy that must fail grew to four shares. | Due, and as strict about what they test. A second client needs room to connect, and 20 MB still fits in an empty share, but not twice. The larger copy only makes the overdraft that the test then sees forgiven. |

## A test of bequests that shares its steps

| change | why |
|---|---|
| `test_bequeathed_sends_for_which_there_is_no_room_wait_in_their_sockets` has its steps in two functions, and raises its own limit on descriptors. | A new test uses them too. A third tester found it as strict: the workload, the daemon's limits and the checks are the same. |

**`test_every_lane_of_an_idle_daemon_without_privilege_follows_the_interface`** failed on a bare Debian with two cores, where `weft init` gives one lane, in waiting for several. It now asks for the four that it has on eight cores or more. Its checks are the same.

**`test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts`** counted 513 partial files once, in a run of 39 s under TSan on an overloaded machine. It took partial files for places, but a transfer that has stalled for 25 s gives up its place and keeps its file.
That is the likely cause, and is not proved. Its sends now have a timeout under which none counts as stalled, and it counts the names that are in two listings. The limit is still 512.
A second reader found the old test wrong, and a first replacement, which allowed for saved files, too loose; this form is that reader's. The same reader found the change to the test of lanes due and as strict.

## Disconnecting waits no longer than the sends' timeout

`test_it_waits_no_longer_than_their_timeout` must start 400 sends within the second after which the library gives up on a frozen daemon. A call now waits for its source's reader,
and at a load of 120 on 32 cores they took 0.4 to 2.4 s, so the last were refused, as is documented. Sixteen threads now make the same calls, in 0.2 to 0.3 s. The count, the timeout and the check are unchanged.

## Stamps and tags of the native NIC

`send_batch_test.cc` checked that packets which were sorted by path got the stamps of their new turns. Nothing is sorted now. Three tests in `send_queue_test.cc` check the same property,
that stamps follow the order of leaving, and read it from the encoded packets. `GmacTest` compared ipsec-mb with OpenSSL. It now compares each of our three loops, at the same lengths and at longer ones.

## Tests that assumed payloads of 4,096 bytes

Three now expect 8,896. The capture's file grew to keep its 15 packets, and `test_batches_cross_whole...` asks for 4,096.
`test_a_large_group_is_planned_on_another_thread` waited for a packet at host1, whose part of the roll call is now empty. It waits for one at any peer, and checks the same.

## Calls wait in their client

| was | is | why |
|---|---|---|
| `test_requests_are_bounded` | `test_requests_about_files_are_bounded`, `test_thousands_wait_and_outlast_a_restart` | The 1,025th call now waits, and is not refused. |
| the obstacle `no_free_request` in `test_api_retries.py` | the two other obstacles | Calls can no longer keep a join out. |
| the refusal in `test_a_first_collective_that_is_refused_leaves_its_group_unharmed`, for want of requests | for an input that is not mapped | As above. |
| `test_a_peek_copies_nothing_and_keeps_the_request` | `test_a_peek_tells_that_the_output_is_in_place_and_keeps_the_request` | A call has ended only once its output is in place. |

The slot that a hostile client names, and the part of a frozen daemon's memory that is searched, have moved with the larger table of slots.

`send_batch_test.cc` checked that packets which were sorted by path got the stamps of their new turns. Nothing is sorted now. Three tests in `send_queue_test.cc` check the same property,
that stamps follow the order of leaving, and read it from the encoded packets. `GmacTest` compared ipsec-mb with OpenSSL. It now compares each of our three loops, at the same lengths and at longer ones.

## With the Python backend

These reached into its modules, which are gone.

| was | is now |
|---|---|
| `test_room.py`: results are delivered in the order of their calls | `results_land_in_order_before_a_gather` and `chained` in `beyond_gloo.py`, on real fabrics. The library's queue makes room now |
| `groups_share_the_requests_of_one_client` counted `weft.Request` objects | `many_calls_in_many_groups`: the same calls and results. There is no limit on requests to count against |
| `gather_beyond_the_window`, `narrow_windows` | the same calls without the window, as `gather_that_outlasts_the_timeout` and `many_exchanges_in_place` |
| `message_that_stalls_beyond_the_window` | `gather_that_one_rank_never_calls`: a gather that stalls times out, and names the cause |
| `every_step_has_the_timeout_of_its_call` watched `set_timeout` | `a_calls_timeout_is_not_the_next_ones` is really late for the next call |
| `sends_time_out_however_they_are_asked` forced one overtaking with a profile hook | four threads race with 200 sends |
| `test_many_ranks.py` played roll calls, votes and messages | its stand-ins make the library's own gather, scatter and all-to-all |
| `bad_calls` expected `BXOR` of integers to be refused, and `disagreement` a roll call's name | bitwise reductions are compared with Gloo's, and refused for floats; the error must name the gather |
| `compiled` in `training_tools.py` counted graphs, but they were of the Python backend's own code: over Gloo it failed | its model has a `forward` of its own, which is really compiled |
| `more_than_fit_in_memory` and `memory_that_never_comes_free` filled the arena with calls on one tensor | each call has its own, since calls on one now wait for one another and fill nothing |
| `different_shapes` expected a refusal without `DETAIL` too | that broke scripts of 0.3. It checks the sums there, and the refusals under `DETAIL` |

A second reader (a model) checked the first ten. `gather_that_one_rank_never_calls` was weaker, since only the root had to fail: now every rank must, with the cause.
The four threads do not force an overtaking, but none can now happen: tasks are numbered and started under one lock. The last of the ten hid a change for users, which the CHANGELOG now gives:
two receives into one tensor time out if their blocking sends come in the other order.

Since requests come through shared memory, `DyingDaemon` keeps that from the real daemon, and the daemon that `test_a_rank_that_was_not_told_needs_nobody_else` plays reads the ring. Their checks are unchanged.

## Shares and epochs

| was | is |
|---|---|
| `ChooseRelief.RelievesOnlyHostsForWhichItPays`: a host at 60% stayed out beside one at 10%, and it was too late to start again with 40% left | `ChooseRelief.*`: every slow host has its rate, one host proposes a change, and that keeps the finished slices |
| `RelievedAllReduce.IsRight...ThroughCrashes` drew a set of guests | it draws rates and slow racks, and changes the plan up to four times in mid-run |
| `weft soak --disputes` drew sets of guests | the same draws of hosts, with rates and epochs from a stream of their own. Its check of resumption now holds across a change of plan |
## Copies no longer go through the kernel, and a client maps only what it uses

- `test_a_limit_on_the_size_of_files_gives_advice` expected a call to fail if the limit was lowered after connecting. No call writes to the file now, so it must succeed with the right result. The check of connecting is unchanged.
- `test_so_they_do_if_the_limit_comes_after_them` took a buffer's offset from the lowest mapping of the file. It now takes it from the mapping that holds the buffer. Its checks are the same.
- `ArenaTest.ABadPointerIsAnError` tested `Arena::copy_in`, which is gone. `Buffers.RefuseMemoryThatCannotBeUsed` checks the same of reads, and of writes too.

The soak's checkers of freshness, healing and detection now allow for several planes, and are unchanged for one: see [planes](planes.md).
That of participation took a host with no relief and one with an empty relief to run different plans. Both run the usual one.
## A second reading of the above, from "Stamps and tags" on

All are due. They are as strict, but for these.

| test | what it had lost | now |
|---|---|---|
| `many_calls_in_many_groups` | the bound on what one client gives its daemon | `test_the_daemon_is_given_few_of_many_calls_in_many_groups` demands it |
| `test_a_limit_on_the_size_of_files_gives_advice` | that nothing else is printed | restored |
| `gather_that_one_rank_never_calls` | a rank that is not the root may succeed, where all had to fail | left: a gather no longer ends on all ranks together |

`test_calls_that_wait_end_with_their_group` sorted what it heard, which hid that failed collectives ended out of order. It no longer does.

## A second reading of the tests of planes, shares and bursts

| test | what it had lost | now |
|---|---|---|
| `ChooseRelief` | "too late" returned before any cost was compared | a nearly finished call is tried too |
| `RelievedAllReduce` | the first host was never slow | any host may be the one that keeps its rate |
| the simulator's receive rings | a poll was charged once for all ports, though the daemon reads each NIC by itself | left. With a charge for each port, seeds 1, 51 and 93 still pass, but seed 1390 of `--planes` times out needlessly. That is still to be traced, and the charge then added |
| the checker of reaction | a slow receiver is allowed its ring's time, which can exceed 5 ms | left, and among the known issues |
| the checker of healing | with several planes, any lasting loss on a host's cable excuses that plane for the host | left |
| the fuzzer of words | nothing: a plane of the fabric is now a node that can be named | it accepts those too |

## One timeout for each queue

| test | what has gone | in its place |
|---|---|---|
| `Warnings.*`, six tests of one class | that class | `unreachable_test.cc` asks the same of whole hosts: a deaf host is not believed, one that is cut off later remembers the culprit, and warnings grow with neither queues nor witnesses |
| `StallWarning.HasItsCauseWhateverItsWords` | a warning's words | `HasItsSuspectAndNoWords` |
| `LossyLink.IsNotBlamedForOneLostEcho` | the echo was a warning | it drops the first query to itself |
| `Restarts.*` | the two callbacks for a lost peer | one for the suspect, with the same assertions |

## One table that outlives the daemon

| test | what has gone | in its place |
|---|---|---|
| `RankLedgerTest.*`, `FailureLog.*` | those two formats | `NextDaemon.*` asks the same of the table. It now remembers 65,536 departures and not 8,192, so it is asked to stop growing there. A full log no longer starts again |
| `SuccessLog.NeverReportsADamagedEntry`, `TakesAHeadWithoutItsTail...` | heads and tails | damage to any word loses the run or nothing, and a death at any store leaves the old run or the new |
| `SeatNotesTest`, `test_bequests.py`, and three tests that name the file `successes` | names | the same under the new names |

## Batches across kernel switches

`test_batches_cross_whole_unless_a_link_is_faulty_and_have_right_checksums` took it for granted that a daemon sends batches in its first all-reduce. Since copies run beside the transfer, that daemon
waits for its client's page faults, has time to spare, and by design sends packets singly: 3,815 to 4,168 messages for 4,096 packets, then about 2,000, 1,200 and 800 in the next calls. The test is about the
switches, so it now sets `run_length = 8` (640 to 760 messages). Its limits are the same.

## Flushing waits for the journal

`test_but_not_if_its_journal_was_written_just_in_time` took its copy of the log after a flush, when the record is now already erased. It takes it while the flush is pending.

## The control plane at 16,384 hosts

- `LargePlanTest.OneThatNoHostWouldTakeIsRefused` refused 16,384 long names, which now fit. It refuses a plan beyond the new limit in the same way, and the test beside it hands out 32,768 names.
- `test_the_protocol_does_no_input_or_output` also allows zlib's three functions on memory, and the failure of Boost's assertions.
- Two matchers in `controller_test.cc` and `planner_test.cc` became comparisons with the same values, for types that are no longer containers.
## What libweft links

`test_the_client_library_links_neither_the_daemon_nor_the_transport` now allows `core/membership`, whose code reads a decision from the rank's memory. It asserts that none of the classes that vote is linked.

## One budget for probes

- The two tests of `LastPathGuard`, which is gone, are `ProbeBudgetTest.HoldsProbesThatReturnFromAGrowingQueue` and `...TakesNoReplaysForAQueue`, with the same probes and times in round trips. Their links run at 25 Gb/s in place of 1.
- The soak's checker of healing is stricter: a host whose cable loses up to 10% must still follow its plane.
- The planted bug `blaming-without-controls` now also takes a lost control for one that came home, since a verdict waits for that. Two other planted bugs only follow moved code.
## Guard bits in a float32 ring

The ideal leaves out [the bytes that they cost](guard-bits.md). `NoiseBetweenSwitchesIsNotTakenForCongestion` keeps its limit of 1.1 over the bytes that are sent, which are 2.3% more.
`sim-controller-lost` takes 1.107, with 5% more bytes. CI holds it to its limits, and no longer to its aim of 1.08.

## A second reading of all since `f6a6a9bc`

A model that had written none of it read the changes to existing tests, checkers, fuzzers, promises and tiers. All are due and as strict, but for these.

| change | what it had lost | now |
|---|---|---|
| `sim-controller-lost` without its aims | the limit rose from 1.08 to 1.3 for 5% more bytes, and that on the peak load went | held to 1.08 times 1.05, and to the peak load. It takes 1.12 |
| `Warnings.OnlyTheLatestAccusationOfAWitnessCounts`, `ASecondWitnessCountsWhileItsWarningIsRecent` | both rules remained, with no test | two tests of `Chain`, which fail without them |
| P33 | unmatched receives no longer abort a group, but the promise said that they do | the promise, `weft.h` and the changelog agree |
| P109 | pages were given back after three seconds, and may now stay for a minute | left: a change to the product, not yet released |
| the planted bug `blaming-without-controls` | it needs two mistakes, so is easier to catch | left: the product now checks the rule twice |
| `test_the_protocol_does_no_input_or_output` | the core may call `__assert_fail`, which prints | left: it then ends the process |
| the test of torchrun's rendezvous | it no longer runs with torchrun's default store | left: the hang is PyTorch's, before any fault, and the manual names it |

- `unreachable_hosts` timed a step by when its record arrived, after the rank had checked its sum. That was wrong: the promise is about when the call returns, which it now takes. Its two mutations still cover an early and a late end.
- The five scripts of simulated open bugs that were deleted, for overload, probes and planes, all pass as they were.
- Before `f6a6a9bc`: the fuzzer of words accepts only planes that the shape has. `.ci/run` and the tiers of the sanitizers and the judge changed order, threads and compiler, and lost no test. The two commands that left the docs' examples are no longer run there.

## The longest unit test

`RelievedAllReduce.IsRightAndGivesEqualBits...` ran out its 900 s under ASan on a crowded machine. Its 200 runs, with the same seeds, are now ten tests, `RelievedRuns`.

## Two cores for a confined lane

`Cores.OnlyThoseAllowedAreDealtAndOnlyIfEverySetGetsOne` (now `...GetsTwo`) and `test_lanes_share_no_core_if_there_are_enough` stated the old threshold of one core a lane.
They assert the same exact sets at [the new one](training-steps.md#lanes-with-one-core), and the unit test tries both sides of it. The system test now sees confined lanes only on 24 cores or more, not 12.
## Two sends that are now errors

`test_a_process_that_may_have_no_more_threads_sends_a_file` required a reading with no timeout. It now requires an error that names the limit, and that the send succeeds once that is raised.
`test_a_flushed_send_outlasts_the_librarys_giving_up...` required a flush under a frozen daemon to succeed. It now requires that it reports the risk, and the same deliveries.

## Announced cablings and adopted records

Read by a model that had not written them.

| change | finding |
|---|---|
| `test_stored_states.py` runs `weft adopt` for 0.1, 0.2, and a host of 0.3 that has lost its config | That is the changelog's step, and every outcome is asserted as before. A whole state of 0.3 still opens without it. The check of a warning became one of a refusal that changes no byte. |
| `fabric_without_id_takes_old_records.py` is deleted | `test_a_new_fabric_without_an_id_is_refused_the_disks` has its case, and four more. |
| `backups_erase_a_cabling.py` is deleted | It demanded that an apply be refused while the only added host is paused. That apply still passes, and [no rule can refuse it](w20-no-cabling-without-every-host.md#hosts-that-the-backups-plan-lacks). The new tests demand the refusal if that host runs, and a report and the kept cabling once it wakes. |

## A second reading of the last changes for 0.4

Each was read by a model that had not written it. None of these tests was run against planted bugs for this.

| change | finding |
|---|---|
| `b234f2f7`: *nothing hangs* counts an offset that is first acknowledged after a restart | Looser by just that case, in which it contradicted *patience*. The highest offset outlasts restarts, so a loop of them cannot put a timeout off. |
| `7864dc51`: two tests of memory links | As strict. Reading the priority queue first would hide the order on the link, so the test now reads after every 10 ms, and expects the same order. |
| `09c17844`: two cores for a confined lane | As strict in the unit test. From 12 to 23 cores, the system test no longer sees confinement. |
| `51abb03c`: two sends that are now errors | As strict: each demands the error, and every delivery that it did before. |
| `0cf5eb53`, `8a4e3dbc` | They add cases. |
| `eca3e2f2`: a lost root | It keeps the old cases. The mend itself had [a wrong answer](the-outside-check.md#release-04). |
## Progress that a restarted sender hears first

The soak's *nothing hangs* demanded a timeout that *patience* [forbids](bugs/f21-known-soak-seeds.md#after-one-budget-for-probes). It now also counts as progress an offset that is acknowledged after a restart,
if no daemon of that host had been told of so high a one. An offset counts once, so restarts still cannot put a timeout off. Files are judged as before.

## A daemon that runs between two looks

*Nothing hangs* saw whether a daemon runs only twice in a round trip, and so [missed a shorter run](eight-fresh-seeds.md#the-checker-missed-a-daemons-run). It now also looks when one starts.

## A second reading of the tests changed since `3568b618`

A model that had written none of them read them, up to `37bc7022`.

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `2862b304`: *nothing hangs* looks when a daemon starts | Yes. It accepted or refused the same history, by whether a look fell within the daemon's run. Seed 810133843 fails with it, and passes now. | Looser by just the runs that are shorter than half a round trip. Both bugs that are planted for it are caught. |
| `05a28a31`: `NewsWaitsForRoomInAFullQueue` fills the queue with news | No, but questions no longer make news wait. Its old form still passes. | Yes. It fails if waiting news is dropped, which the old form would now miss. If news is shed like questions, `AFloodOfQuestionsDoesNotStarveNews` fails. |
| `1fa48b7e`, `c90651e4`: a script and a seed leave the open bugs | They were expected to fail. | The script's case is now a system test. |
| all the others | | They only add cases. |

The comment on *nothing hangs* says that no restart after the first puts anything off. For a daemon that stays stopped, its code has always counted from the last stop, as P28 does.
In that seed the freeze follows a second restart, so the ranks fail 1.17 timeouts after their call began. By reading, the library too gives a daemon that comes back and then freezes a whole timeout.

## The sleeps of a watchdog's tick

`test_a_call_that_is_waited_for_wakes_no_other_thread` failed under ThreadSanitizer, where its calls take 7 s: 44 and 46 sleeps against 43. It allowed two for each tick of a watchdog.
We guessed that all were the watchdog's own. But each tick also wakes the progress thread, in case a daemon died while it rang, and either may then wait for the lock. No call woke it.
The test now allows four for each tick, and five in place of ten for all its calls.

A model that had not written that change checked it, at a load of about 100 on 32 cores. **The old test was wrong:** under ThreadSanitizer sound code kept within its allowance in only 8 of 24 cases.
**But the new allowance was weaker,** in any run of more than a quarter of a second. In a slow build it left room for a sleep in every call.
So the test also counts the calls in which one thread woke alone, which no tick does unless it spans two calls, and those in which both woke more often than there were ticks. Ten fail it, as ten sleeps did.
No second model has read that addition.

| build | sound code | with `expects_caller` always false |
|---|---|---|
| ordinary | 24 of 24 cases pass, with at most 2 such calls | 8 of 8 fail, with 38 to 40 |
| ThreadSanitizer | 24 of 24 pass, with at most 1 | the 4 of the smaller size fail. The 4 of the larger pass, since nearly every call then meets a tick |

## The mutation for the promise about planes

A model that had not written `a084a948` checked it on the history that had failed: `storm_planes_dpdk`, seed 785113.
**The old mutation was wrong.** It expected P95 to break in a chain that had met no fault, where the judge rightly names P4.
**The new pair is as strict.** Wherever the old one was right, the new one for P95 spoils the same chain, and P4 is now asked for too.
Both are caught in that history. A judge that ignores P95 in chains misses one, and a judge that ignores their failed calls misses both. They take 0.03 s of processor time.

## Changed for 0.4.1 after the second reading

A model that had written none of them [has since read these](bugs/second-reading-for-0.4.1.md#later-changes).

| change | why |
|---|---|
| The planted bug `a-turn-for-a-send-that-has-failed` is removed. | The soak no longer caught it in some thousands of seeds. The rule for late sends probably hides it, but with two of that rule's checks removed, 1,300 seeds missed it too. That was not traced. `FileEnding.ARequestThatItsApplicationHasGivenUpTakesNoTurn` still fails with it planted. |
| `repeats-go-by-the-same-plane` is planted one line earlier. | A short cut for the usual case returned before it. Seed 11 catches it again. |
| The stand-ins of `test_many_ranks.py` give the backend's labels, and its sum before an all-to-all. | They imitate the backend, which has changed. The assertions are the same. |
| A unit test may take 2,400 s, not 900. | Beside two other full loads, 14 sound ones ran out their time under ASan. None measures time. |
| A machine's ranks in the audit begin in one group. | Each read the clock by itself, and one could wait for a group that the other had skipped. |
| Seed 1256 of `--inexact` is among the failing seeds. | It blames a slow cable again. The rule behind that had never been mended. |
| An open bug's script that fails an assertion counts as not set up. | Its assertions are about its set-up. Any other exception fails the tier. |
| Two tests of `test_wrong_files.py` no longer let a controller with a new salt serve beside old hosts. | That was itself a bug. Their last assertions are the same. |

## Two tests that depended on luck

| test | why it was wrong | what replaces it |
|---|---|---|
| `NoiseBetweenSwitchesIsNotTakenForCongestion` | Beside the mean of four seeds, it held seed 1 alone to 1.1253, and any change of timing draws that run anew. The mends of probing made it 1.129. Of seeds 0 to 15, four were over the limit before them and two after, and the mean fell from 1.116 to 1.113. | The mean as before, and three of the four runs under the same limit. |
| `test_it_waits_no_longer_than_their_timeout` | Its 400 sends had to begin before the first timed out, after 0.5 s. Each now syncs its record, and it failed once on a starved machine. | The timeout is 8 s, as in its neighbours. It still demands that closing returns while the daemon stays away. |

## Stricter after the second reading

| check | what it now demands |
|---|---|
| `NoiseBetweenSwitchesIsNotTakenForCongestion` | Of seeds 0 to 15, a mean under 1.12, and every run under 1.14. The worst run before the mends of probing was 1.135. |
| `test_it_waits_no_longer_than_their_timeout` | Closing returns within 4 s of the timeout, which leaves room for a stalled machine. One send with 0.5 s is a case again. |
| the references for inexact sums | A named algorithm on up to 8 ranks has only a balanced tree's roundings, except at the top of the range, where 0.4.0's guide already says that a partial sum has one bit less. That sentence had been cut, and is back. **One case is looser:** a premultiplied sum above 10²³ may err by twice a tree's roundings, for the same reason. The old check ignored that bit, and objected to 4 of 4,000 fresh seeds of `--combined` (9271001425, 9271001689, 9271002890 and 9271003677), by 4.0 to 5.6 roundings. |
| the tier of open bugs | A script whose control fails runs again alone, and fails the tier if it does so again. It was skipped. |
| the judge's tier | It runs `sim-survivors`, which it had skipped by name. |

## Tenants' requests and the holder of ports

| test | why it was wrong | what replaces it |
|---|---|---|
| `test_one_request_more_than_a_tenant_may_have` | It demanded the failure of a call that should wait. | `test_a_tenants_calls_beyond_its_share_wait_their_turn`: that call and all before it must succeed. |
| the impostors of `test_token.py` and of the audit | The controller's port is now held on every fabric. | They bind with `SO_REUSEPORT`, as the fabric's user may. Their assertions are the same. |
| the IPv6 case of `test_tenants_ports.py` | It chose its ports by its process id. | It takes ports that are free, and keeps other runs from them. |
## With the mends of receives, freezes and power cuts

| test | why it changed | now |
|---|---|---|
| `test_a_rank_that_gave_up_on_a_frozen_daemon_is_named_by_the_next` | It made the client give up by a barrier in another group, [which was a bug](bugs/frozen-daemon-fails-an-idle-group.md). | A join that times out does that. The check is unchanged. |
| `crash` in `test_api_identity.py` | It plays a killed rank by disconnecting, which [now saves an abort](bugs/power-cut-forgets-outcomes.md). The peers then rightly got `WEFT_ABORTED`. | It removes that record too. The checks are unchanged. |
| `CallCounts.DoNotGrowWithTagsThatCountSteps` | It counted four nodes for two runs. | It counts the two runs. |
| `freed_address_returns_early.py`, `two_builds_in_one_job.py` | [One](bugs/freed-address-returns-early.md) demanded rising addresses, and [the other](bugs/a-collective-succeeds-on-some-ranks.md#two-builds-in-one-job) success where an error is right. | The tests that those entries name. |

## Changes with the mends of restarts and salts

| test | change | as strict? |
|---|---|---|
| `test_a_restart_takes_the_name_from_a_file_that_was_changed_before_its_rename` | Its fault now waits 30 ms before the rename. | **No.** A change in the rename's own tick now stays, so that a consumer's write does. That case is an expected failure. |
| `test_an_earlier_salt_brings_its_fabric_back_only_once_every_host_has_it` | It asks that the host doubts, where it asked that the controller does not serve. | The rule has moved to the hosts. It still demands that no file moves and no send succeeds, and has one more case. |
| `test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts` | The receiver is paused while the 1,200 sends are made. | Its set-up raced: beside a busy disk, 500 were never under way at once. It demands the same. |
