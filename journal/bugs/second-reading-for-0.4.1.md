# A second reading of the tests changed for 0.4.1

> **Bugs of 0.4.0.**

A test's limits, timing, workload or seed may not be changed to make it pass, and a wrong test must be replaced by one as strict.
A model that had written none of these tests read the changes from `6a44e3b6` to `a3aa92cd`. It built and ran nothing, so all of this is by reading.
It skipped most new unit tests, which run in simulated time. Another model read [the later changes](#later-changes).

## Looser than they were, or than they should be

| test | was the old one wrong? | what is loose | what would close it |
|---|---|---|---|
| *a death costs no timeout*, in `soak --elastic` | No. | It is off for the whole life of one job in five: those that may admit newcomers who never come. Those jobs were checked before. | Excuse only a group that holds such a newcomer. |
| `blocking_calls_wake_no_other_thread` | Yes. A caller hands over after 50 ms by design, and each call needed 42 ms on the wire alone. | The limit for each call is the same. But the links are now unshaped, a slow call and the next do not count, and a thread that falls asleep between two calls' samples is missed. So wake-ups in a long wait go unseen. | Take one sample between calls, and add a shaped case of about 10 ms. |
| *what is sent is received*, new in `soak --clients` | There was none. | It leaves out a receive that its own accessor has failed. That excuses a real breach of P22, which the README lists but no expected failure shows. It also goes by the error's code, so any receive that ends with `WEFT_INVALID` is left out. Leaving out the receives of ranks that died is right. | Leave out only the receive whose write was made to fail, and add an expected failure. |
| `--lossy`, new in the soak's tier | It was not run. | It skips seed 312, a listed bug. Seeds 472 and 1995 were also recorded as failing, and are not in `failing_seeds.txt`. No seed that the tier ran before is skipped. | List those two, if they still fail. |
| the planted bug `a-successor-waits-for-a-dead-rank` | Out of date: two places now miss a dead rank. | It removes both, so it no longer shows that the soak would notice the loss of the first. | Nothing: it still tests the checker. |

## As strict, or stricter

| test | judgement |
|---|---|
| `choose_alike`, in *completion* | The old one was wrong: it tried only hosts at the least rate, and so took two settings for alike that plan differently with a host at 80%. The new one excuses more, but only where a host has other settings, and they give other choices under a relief that was planned for that operation. Equal settings are never excused. |
| `test_a_receive_that_succeeds_after_its_rank_has_left_is_delivered_when_asked_for`, deleted | It was wrong, since it allowed a write after the rank had left. It took either of two outcomes, and `test_api_endings.py` asks for one. |
| the plans of `--clients`, `--elastic` and `--inexact` | Their seeds now draw other runs, with more kinds of call, layout and fate. Memory is also checked after failures, and a step's broadcast and survivors are compared. `--clients` no longer has runs of plain calls alone. |
| the reference for inexact sums | Stricter: no allowance for a float32 ring, a NaN, or an infinity whose total fits. |
| *reaction*, and the simulator's rings | Stricter: a slow receiver's allowance ends at 5 ms, and each port's poll is charged. |
| the tier of open bugs | Stricter: a script that crashes fails it. All earlier known seeds are kept. |
| the test of torchrun's rendezvous | Stricter: it has the default store again, and two more faults. A host moved to the other rack, for the last of them. |
| `survivor_rank.py`, `beyond_gloo.py`, the stored states, `link_driver_test.cc` and the membership fuzzer | Each checks or draws more. |
| CollNet's minima and maxima of floats | The plugin no longer offers these eight, and the test now demands that it declines them. |
| `interrupted_admission`, `Sum.OverflowsOnlyIfTheTotalDoes`, the other planted bugs, the words fuzzer, version numbers and shared fixtures | They follow moved code or formats, and demand the same. |

## Likely to fail by chance on a starved machine

The likeliest come first.

| test | why |
|---|---|
| the tier of open bugs | A set-up that is merely slow raises an exception, which now fails the tier. `sitelib.py` waits 30 s for hosts, it and `operatorlib.py` give a command 60 s, and `many_lanes_delay_a_slow_host.py` asserts that 64 lanes on four cores keep a timeout of 10 s. `backups_erase_a_cabling.py` also copies the folders of running nodes. These should exit with 2. |
| `blocking_calls_wake_no_other_thread` | It loops until each rank has 40 calls that took under 50 ms, as did the one before. After 120 s it fails. |
| `test_a_rank_that_relays_is_still_late_for_a_call_that_it_has_not_made`, `test_ranks_that_wait_in_a_circle_time_out`, the new users of `find_no_majority`, and `lose_majority_in_commit` | They demand `WEFT_TIMED_OUT` under timeouts of 0.1 to 2 s. A daemon that stalls for a second or two gives `WEFT_UNAVAILABLE`. |
| `test_a_step_that_has_counted_gives_its_results_to_no_other` | The same. It also sets its 0.1 s while another thread is in the step, so the step's barrier may or may not get that timeout. |
| the test of torchrun's rendezvous | It now has five phases under the same 300 s and nine restarts, and gives up any host that is silent for 2 s. |

## Earlier loosenings: does each excuse a bug?

| what was loosened | a bug? | why |
|---|---|---|
| With several planes, *healing* excuses a plane in which a host's cable has a lasting fault. | None known. | A host that cannot hear a plane cannot follow it, and a loss of up to 10% no longer counts as that. But a link is also excused if every host cable of its leaf has any lasting fault, however mild. That is wider than it need be. |
| For the guard bits, the aim of `sim-controller-lost` rose from 1.08 to 1.134, and the limit of `NoiseBetweenSwitchesIsNotTakenForCongestion` from 1.1 to 1.125. | No. | Each rose by just the added bytes, 5% and 2.3%, and the promise is 1.3. `scenarios/expect.json` still has the aim of 1.08, which CI does not check. |
| *Shared names* lets a reused identity that was overtaken stay refused, and starts a send's limit again when another file takes the name. | No. | The first is an explicit refusal, and needs a later file to have appeared. The second is bounded, since each file is delivered once. It is generous: 2,000 round trips each time, where the seed needed 139 more. |
| *Nothing hangs* counts a stream's finish as progress. A power cut may undo a rename that was not confirmed. A storm's averages got inputs that never round. | No. | A finish counts once in each plan. A name must still never fall behind a confirmed send. Averages that round are held to the wide reference. |
| `gather_that_one_rank_never_calls` lets a rank other than the root succeed. | **Yes.** | It passes a gather that succeeds on some ranks only, which 0.3.2 had mended. The README says that in PyTorch only an all-to-all in place can do so when calls differ, and `one_rank_differs` checks that. Nothing does for a rank that never calls, so this test should demand the error again. |
| `different_shapes` expects a refusal only under `DETAIL`. | No. | The guide says so, and Gloo and NCCL do the same. |
| Five promises were weakened: a job that can go on gives a host up after 30 s, unmatched receives abort no group, waiting spins for 200 µs, a lost port changes `auto`'s bits, and copies stay for up to a minute. | No. | Each is by design, and in the changelog. |
| A sixth, P72, now promises upgrades under running jobs only "from release 0.4 on". | **Yes.** | Even that is untrue of 0.4.1. Its daemon refuses 0.4.0's library, and the changelog says to restart each host's jobs. The test upgrades one build to itself, so it cannot see this. The operators' guide warns of such releases, but P72 has no such exception. |
| `CostAutoNothing` allows 0.2%. `test_slow_cables.py` reads a change of plan from the log. The planted bug `blaming-without-controls` makes two mistakes. The core may call `__assert_fail`. | No. | The 0.2% is for one token. Every sum is still checked. The product applies that rule twice. A failed assertion ends the process. |
| `sends_time_out_however_they_are_asked` no longer forces its race. | None known. | But it waits for one send of 200, so it would catch that bug's return only by luck. |

## Later changes

A model read these, from `a3aa92cd` to `2f2ca978`, and built and ran none. It had written none of them, but for two scripts of open bugs and the test of the list of promises.

### Looser, or narrower

| change | was the old one wrong? | judgement |
|---|---|---|
| An open bug's script that fails an assertion, or whose command is slow, counts as not set up. | Yes: a slow machine failed the tier. | Looser. A failed control may be a new bug, and now shows only as a skip. |
| `a-turn-for-a-send-that-has-failed` was removed, and is planted again. | Out of date: a second rule now keeps that send out. | It removes both rules, so it tests the checker as before. Only a unit test would notice the loss of the first. |
| Three scripts of mended bugs became simulated tests: the late send after a restart, many files on one link, and the removed host. | They were expected to fail. | The first two draw the same cases. The third checks the cause, on a management network alone: nothing now looks at blame on real processes. |
| Seeds that now pass became tests in `ports_test.cc`. | They were expected to fail. | Stricter today. But they will pass in silence, without their cases, once the soak draws differently. |

### As strict, or stricter

| change | judgement |
|---|---|
| In `TheMostHostsWithTheLongestNamesGetItFromEachOther` the host first joins, and then loses its disk. | The old one was wrong: it demanded paths for a host that no drain would wait for. The plan, the loss and the limit are the same. |
| Two tests of `test_wrong_files.py` no longer let a controller with a new salt serve beside old hosts. | The old ones needed a bug. One now finds the mismatch in the log, where it asked `weft status`. Their last assertions are the same. |
| The test of CollNet's windows repeats a call that is put off. | NCCL does so too. It checks the same bytes, and a second order of nodes. |
| The expected failure for a lazy conjugate became `lazy_signs.py`. | Stricter: 15 calls, and a refusal no longer passes. |
| `test_a_late_rank_that_names_another_root` | The old one was wrong: it demanded that the root succeed. Now all three ranks must get the mismatch. |
| *A death costs no timeout*, *what is sent is received* and `blocking_calls_wake_no_other_thread` | Each is tightened as the first table asks. The two checkers still have an excuse each. One is for a listed bug: a failed write that may have waited for an earlier call. The other, for a newcomer that is killed before it joins, has outlived most of its bug, so only tests on real processes guard that mend. |
| The plans of `--elastic` | They draw plain calls too, and kill newcomers. On a host that has a newcomer, no other rank is killed. |
| `gather_that_one_rank_never_calls` | It demands the error on every rank again. |
| A scenario's result blames a leaf or a plane only if its ports were failed at once. | The old measure was wrong: it blamed a leaf whose ports had failed in turn. Every failed link is still named, by itself or by its switch, and no scenario's limit changed. |
| A unit test may take 2,400 s. | That limit only ends a hang. |
| A machine's ranks in the audit begin in one group. | The old one was wrong, and no checker changed. |
| The stand-ins of `test_many_ranks.py`, the planted bugs that followed moved code, and shared fixtures. | They demand the same. |
| The list of failing seeds. | Each seed that was added is one of an open bug. |

The reader made the list of promises refuse "not yet named" again.

### New tests

None asserts nothing. A few have no `assert`, but wait for an outcome or make calls that raise.
Only system tests that are marked `sanitized` run under ASan and TSan. Of the new ones, those are `test_api_joint_outcomes.py` and some of tenants. None of them has a limit that a stall of 2 s would break.

| could fail by chance | why |
|---|---|
| `test_full_limits.py` | The other job has a timeout of 4 s, while its daemon takes up to 34,768 sends. A stall uses half of that. |
| `test_a_tenant_has_a_share_of_the_daemons_page_tables` | The clients that it needs grow with the machine's memory. From about 2 TiB they exceed a tenant's 128. |
| the IPv6 case of `test_tenants_ports.py` | It picks its ports on `::1` by its process id, so two runs at the same moment collide one time in 200. |

## From `2f2ca978` to `9487785f`

A model that had written none of these read them, and built and ran none. The measurements are [the author's](../replaced-tests.md#two-tests-that-depended-on-luck).

| change | was the old one wrong? | is the new one as strict? | what would close the gap |
|---|---|---|---|
| `NoiseBetweenSwitchesIsNotTakenForCongestion` lets one run of four exceed its limit. | Yes: 4 of 16 seeds broke it before the mends. | No. It newly refuses two slow runs among seeds 2 to 4, but excuses the run that failed. Only the mean bounds that, at about 1.17. At the measured rates, 8 to 26% of new draws still fail. | Run seeds 0 to 15. Hold their mean under 1.12, and every run under a ceiling taken from the code before the mends. |
| `test_it_waits_no_longer_than_their_timeout` has 8 s for 0.5. | Its set-up raced, though the new sync in each call also made that likelier. | No: a failing test's timing was changed, and nothing added. The 400 calls may be 16 times slower. Neither form times the closing, so both catch only a hang. | Assert that closing returns within 10 s of the last send. Add a case with one send of 0.5 s, and a limit of 2.5 s. Record what the sync costs a call. |
| `test_torchrun_restarts_a_worker_that_failed_before_joining` has a second failure, and three restarts for one. | No. | No. It checks old keys too, but has a restart to spare where it had none, and its bug was wasted restarts. | `--max-restarts=2`. |
| `renaming-a-file-changed-since-its-check` follows its line to `Directory`. | Out of date. | For the checker, yes. But real disks override that method, so the soak no longer runs their check. The new system test changes the file only after that check. | A test on a real disk: `rename_if_unchanged` with a stale version returns false, and leaves the target. |
| `changed_partial_file_takes_the_name.py` also kills the daemon. | Its case is mended, and is now a system test. | Yes, for that case. But [two more are left](a-changed-partial-file-takes-the-name.md) that no script shows and the README omits: no watch to spare, and a file moved aside. | List both, and add them to the script. |

The other changes only add cases, or mend a fixture (`Fabric.up`).

## From `9487785f` to `4aa83559`

A model that had written none of these read them, and built and ran none. It skipped most new unit tests and new scripts of open bugs.

### Looser, or narrower

| change | was the old one wrong? | what is loose | what would close it |
|---|---|---|---|
| A process whose send has failed unseen must exit with 1. | No: it checked P287. The promise was reversed, and the changelog says so. | The tests are as strict, but P287 still promises 0. And the soak of crash points now accepts a traceback that has the words "has failed". | Reword P287. Refuse a traceback, as `test_closing.py` does. |
| The reference allows a premultiplied sum twice the roundings at the top of its range. | Yes: 0.4.0's guide gives up a bit there. | It allows that to float16 too, whose premultiplied sums are always wide and give up nothing. P87 has no such exception. | Leave float16 out, and put the exception in P87. |
| Twenty seeds left `failing_seeds.txt`. | They pass. | Five became tests. Most of the rest pass only because they were redrawn, so their bugs may be unmended and unshown. So may the old case of `second_direction_stays_in_use.py`. | Write their faults as scenarios, and draw seeds for those. |
| `soak --elastic` ignores a failure of the founders' barrier. | No, but a founder may now die before it. | It used to report one in a sound job. | Report it unless a founder was killed. |
| A script whose control fails runs again alone. | Yes: it was skipped. | Stricter than that, but it is a rerun, and the first failure leaves no trace. A control that exits with 2 is still skipped. Without root, `tenantlib.py` now fails the tier. | Print the first failure. Exit with 2 only for what the machine lacks. |
| `bearer_token_goes_to_any_listener.py` became a test of the holder of ports. | In part: its listener could read the token anyway. | Nothing shows another user's listener where no holder runs. | A script for that. |
| `locked_and_sent` sends by a descriptor's path. | Out of date. | A locked source that moves is no longer sent by its own path. | Try both. |

### As strict, or stricter

| change | judgement |
|---|---|
| Both references, otherwise | Stricter for a named algorithm on up to 8 ranks. `inexact.py` allows nothing that it refused before. |
| `NoiseBetweenSwitchesIsNotTakenForCongestion` | It is as the last reading asked. One run may take 1.14 for 1.125, but all 16 are held to that, and the mean's limit is lower. By a rough estimate, one redraw in ten still fails. |
| `test_a_send_is_listed_though_its_host_goes_down_as_the_call_returns` | The old one was wrong: a daemon that is stopped may journal the send, and P90 forbids only silence. The file must then arrive, though its bytes are not compared. The other three cases are the same. |
| `test_ranks_that_have_never_met_cannot_vote` | It demanded the breach of P112. Its lone rank must still be refused both calls. |
| `freed_address_returns_early.py` | Rising addresses were never promised. The new test asks for the refusal, over 4 GiB for 3, though only of the first buffer. |
| `two_builds_in_one_job.py` | It demanded success between unreleased builds, and needed an old checkout. The new test demands the same error on every rank. P72 has a script of its own. |
| `dying_leaf_slows_its_step.py`, and the scripts that now draw seeds | The first's old case became a test. None has a looser limit. |
| The operator's case of `test_full_limits.py`, and seed 820137008 | Each was an expected failure for a while, and must pass again. |
| `soak --clients`, the judge's tier, the restarts of torchrun, the time of closing and a change at the rename | Each has lost an excuse, or checks more. |
| A tenant's further call, the stand-ins of `test_many_ranks.py`, the planted bugs and shared fixtures | They follow mends or moved code, and demand the same or more. |

No promise was weakened in `docs/promises.md` or in the list. Two tests now rest on open bugs, and must change with their mends: `test_receives_that_wait_for_each_others_senders_time_out` and `test_a_rank_that_gave_up_on_a_frozen_daemon_is_named_by_the_next`.

### New system tests

None asserts nothing.

| could fail by chance | why |
|---|---|
| `test_receives_that_wait_for_each_others_senders_time_out`, `test_a_minority_that_has_met_nobody_does_not_go_on`, `test_the_last_step_stands_although_most_have_left` | They demand `WEFT_TIMED_OUT` after 1 or 2 s, and a stalled daemon gives `WEFT_UNAVAILABLE`. The first runs under the sanitizers too. |
| `test_survivors_leave_out_the_host_whose_lane_is_closed`, `test_a_majority_goes_on_without_a_rank_that_never_joins` | A sound host that is silent for 3 s is left out, so a stall of 2 s leaves one to spare. |
| `test_other_groups_go_on` | Its three calls must all start within the first one's timeout of 1 s. |

### From there to `09a8f9fb`

P287, the traceback, float16, the rerun's trace and the exit without root are closed. The six tests above now have 4 to 8 s, and the same assertions. The other gaps stand.

| change | judgement |
|---|---|
| `stops-at-rename` waits 30 ms before the rename. | Looser: a fault test's timing was changed, and the old test was right by P42. [A mend for consumers](restart-takes-a-file-from-its-consumer.md) gave that case up. It is now a known issue, with a script. |
| The test of an earlier salt waits for a host's doubt, where it demanded that the controller not serve. | Narrower, since hosts alone now decide. The send must still fail and the file stay, and a new key is a third case. |
| `test_a_rank_that_was_back_between_two_absences_is_not_given_up`, new | It could fail by chance: an absence of 2 s and a restart must together take under 7 s. |

## The promises of 0.4.0, and from `09a8f9fb` to `2b9399cf`

A model that had written none of these read them, and built and ran none. From `01ac75d3` to `6a44e3b6` it read only the promises, *nothing hangs*, the outside check and the tiers.

### The release before, and the list

| change | judgement |
|---|---|
| *Nothing hangs* counts an offset that is first acknowledged after a restart, and sees a daemon's short run. | Looser, and the old one was wrong both times. Each offset counts once. |
| `waiting.txt`, the tiers, and the mutations of the outside check | As strict, or stricter. No tier would have run either scenario that the file excused. |
| `docs/promises.md` | Reworded, with no new exception. It dropped the times for finding a loss of 2%, and that a sender stays the same one, which P69 and the guide to cabling still say. |
| The list, against the 287 promises of `01ac75d3` | None is missing, and twelve are stronger. P287 is reversed, as above. P282 now ends an NCCL job after an outage of two minutes, where it had 30. The changelog says so, but P25 has no such exception. |

### Broken, or narrower

| change | judgement | what would close it |
|---|---|---|
| A record now goes only at a second sweep, when it is two days old. | The unit tests and the soak follow, and demand the same. But `days_long_backup_confirms_a_missing_file.py` and the episode `collection` still wait for one sweep to remove it, so neither can set itself up. | Age by three days, and restart again. |
| `no_host_joins_the_planes.py` has a chain for a circle. | The circle passes now, but became no test. | A unit test of it. |
| `ThirdHost.IsFoundThoughOnlyOneOfManyReachesBoth` | It has 7 of its script's 12 seeds. | All 12. |
| Three scripts on kernel switches became simulated tests: a stuck queue, a long one, and hosts that are parted one way. | Nothing now checks that a drain is refused beside rare short calls. | Keep the first as a system test. |
| The list of failing seeds | Six were added, none of which CI ran. The journal has no entry for the two of `--elastic`. Seed 1109 left it, and became no test. | Record the two. |
| New expected failures in PyTorch | They have no control, so any error shows their bug. | Match the error. |
| `close_before_a_new_subgroup` lost its bound of 4 s. | It was expected to fail. Its bug now costs a timeout of 30 minutes, which the test still catches. | |

The founders' barrier, a resumed file's bytes and a locked source's own path are strict again. The other changes add cases, follow mends, or take a race out of a set-up.

### New tests

None asserts nothing.

| could fail by chance | why |
|---|---|
| `test_a_late_rank_and_then_a_restart_cost_no_host_its_place` | A rank is 3 s late and a daemon down for 2.4 s, under a timeout of 4 s. |
| `test_a_leader_that_stops_hands_over_before_its_hung_standbys_answer` | The leader must still be asking its standbys. If it is between two rounds, it rightly ends at once. |
| `test_a_stopped_receiver_is_moved_without_a_doubt` | `weft down` gives the marks of all hosts 3 s. |
| `test_a_source_of_another_owner_resumes_only_as_the_file_that_was_passed` | Its client must close within the send's timeout of 2 s. |

## From `2b9399cf` to `ceebb5f7`

By reading. The rest is as strict or stricter.

| change | judgement |
|---|---|
| The two tests of a second share of memory are gone, with the mend that was undone. | Looser. The case is an open bug with a script. |
| `test_a_new_fabric_without_an_id_is_refused_the_disks` is an expected failure if `weft up` exits with 0. | Looser, even if that happened every time. The refusal and the records are still checked. |
| The handover beside hung standbys also passes if the lease ends within 3 s. | Slightly looser. |
| Three tests' times are tripled, and their assertions kept. | Fixed delays get three times the slack. The test of another owner's source no longer outlasts its timeout, but checks the reason. |

## From `ceebb5f7` to `0165c56b`

Another model, which had written none of these changes, read and ran them.

| change | judgement |
|---|---|
| Sixteen fresh seeds are listed. | None was CI's. Three miss a path that swallows data, four time out early, four time out needlessly, three blame a sound link, one keeps a healed link out, and one names the wrong host. |
| Seed 312 of `--lossy` is listed again. | **Looser:** CI ran it, and it now fails without failing CI. A link that has lost 54 packets is held to be healthy, and all 22 tasks succeed. Seeds 472 and 1995 pass. |
| "None gave a wrong answer or a hang." | A run stops at its first breach, so the soak had shown that only up to there. With *detection*, *patience*, *completion*, *just blame* and *healing* silenced in a scratch build, all 17 ran to their ends and broke nothing else. |
| The case `no times` is an expected failure. | **Looser,** with the mend that was undone. It fails for the listed reason: the repeated send says "saved" of a file that is missing. But any other error would pass for that. |
| `copy_doubts_a_version_that_was_rolled_back.py` | Its control is fair. But `operatorlib.verdict`, like `fileslib.main`, turns a failed control or an exception into a skip, so such a script cannot fail the tier. |
| The referee's guest gives its status on a serial port of its own. | Stricter. Statuses 0, 1, 127, 137 and 255 came through, and a panic or an early power-off gave 1. No part of another status reads as 0, and closing the port waits until it is sent. `check-status.sh` passed five times of five, under a load of 55 to 85 on 32 cores. |
