# The black-box audit

> **Proof.** What real clients' records showed.

The soak's checkers were written by those who knew the protocol, and run in simulated time. The
[audit](../tests/audit/README.md) was written from the requirements and `docs/` alone, and runs on real
processes: `./dev audit SEED SECONDS`.

## What was run

21 runs of 2 to 9 minutes, on 9 or 12 hosts of one busy machine, between be92e00 and 0e2ce1d. Three
were confined to 2 cores. In three (seed 20 twice, and 21) the extra episodes were all outages.

| episodes | faults | calls by ranks | that failed | files | sends | that failed |
|---|---|---|---|---|---|---|
| 485 | 2,520 | 1,736,886 | 3,141 | 29,759 | 79,537 | 3,138 |

Every failure was explicit, and had a short timeout, a dead rank or a dead daemon behind it. There was
no wrong byte, no lost, partial or repeated file, no hang, no crash, and no verdict against a healthy
cable. One promise was broken, in four runs: **errors name the culprit.**

## What it found

| seed | what every rank was told | why | mended by |
|---|---|---|---|
| 13 | "host1 has not started it", when host9 was mute | host1 was stuck behind host9 in one operation. A host that had gone on to the next had stalled earlier, so giving up 3% sooner did not help | f6b2f5a: half way to the timeout, a host warns its group of who holds it up |
| 13 | "host1 does not answer", when host10, which said so, was deaf | to a deaf host all seem silent, and its abort still gets out | cde8941: the warning goes to its sender too, as an echo |
| 12 | "host3>leaf1 is dark", when host5 was out of reach | that link had flapped earlier. It was held out, but carried traffic | cde8941: a host that hears warnings does not blame its own link |
| 20 | a deaf host blamed a peer again | most likely, a second warning just before the timeout hid that the first had had no echo | 0e2ce1d |
| 21 | a deaf host blamed a peer's held-out link | the table of links was believed before the missing echo | the echo now comes first |

The second was a fault of the audit too. Its checker looked for the culprit's name anywhere, and found
it in "made no progress on host10". It showed only on reading the errors of episodes that had passed.

Putting the culprit in the answer "not submitted" was considered instead of warnings. It would not
reach a host that only receives, since that one asks nothing.

## Can it fail?

Each clean run ends by planting 36 lies in its own history, and all were caught every time. Five bugs
of `tests/planted/bugs.toml` were also built into the real program, for one short run each:

| bug | caught by |
|---|---|
| no duplicate check | `results_are_exact`, `bits_are_equal_on_every_rank_and_run` |
| unchecked payloads | the same, and `sent_means_held` |
| progress dies with the daemon | `resumes_from_the_acknowledged_offset`, `survivable_faults_cost_only_time` |
| no completion record | `never_delivered_twice`, `confirmed_is_never_lost` and three more |
| acknowledging before the sync | **nothing.** A run has one power cut under a capture, and a real sync is quick. The soak catches it |

## One audit, and clients that misbehave

There was a second audit for several machines, with a workload, a record and a binding of its own. The two
now share those, the checkers of results and files, and the mutations. The checkers about faults stay apart:
one kind knows each injected fault exactly, and the other only which machine was broken. A single set would
have had to excuse what either excuses. The price is that each machine now needs NumPy.

Promises 31 to 36 were added at the same time. Four runs on a busy machine made 668,773 calls and sent 7,978
files under 279 faults, and broke no promise. On `fcc8199`, from before those promises were kept:

| promise | what the audit saw there |
|---|---|
| an old group id is refused | a send and a broadcast returned success to the rank that came back |
| disagreement is an error | four ranks that named two roots all succeeded |
| a timeout means no progress | an all-to-all timed out on a healthy fabric |
| the later send wins | a retry put the earlier file back |
| saved means on disk | a file whose partial copy had been removed was called saved |

That commit cannot cancel, so only mutations show that the checker of cancels can fail.

- **One promise is narrower than it read.** Kill the receiver, and let a send fail. Restart it, save another
  file under that name, and send the first again under its old identity: it replaces the newer file. The
  receiver never heard of the first attempt, and the sender keeps nothing of it. It is now listed in
  [files.md](../docs/files.md#where-it-stops), and the audit retries only sends that the receiver knows of.
- **The first rejoin episode could not fail.** It passed on the old commit too, because the library refuses an
  id that its own process has used. The rank now comes back as a new process, and a run in which no
  such rank gets as far as an operation fails as untried. Two of the four runs were made before this change.

## Over plain switches

Hosts now find faults and spread the news themselves, so somebody who had written none of that repeated the audit. Storms gained
loss by size and in bursts, wrong MTUs, background traffic, crawling links and flaps of 3 ms. Three episodes are new: *lone witness*,
*split path* and *congestion*. All that needs `--rough`, since it adds a minute and one run in six failed. Each run had 9 or 12 hosts and shared 8 cores of a busy machine with one or two others.

| commit | seed | faults | calls by ranks | that failed | files | sends | that failed | promises broken |
|---|---|---|---|---|---|---|---|---|
| `ece3fe7` | 9101 | 90 | 162,079 | 62 | 2,433 | 2,356 | 126 | none |
| `e4e7809` | 9103 | 101 | 221,428 | 122 | 2,631 | 2,991 | 387 | none |
| `e4e7809` | 9104 | 92 | 250,526 | 153 | 3,813 | 3,912 | 157 | none |
| `8bfd388` | 1 | 93 | 198,698 | 44 | 2,545 | 2,742 | 76 | none |
| `7010099` | 9108 | 105 | 210,350 | 95 | 2,506 | 2,763 | 10 | **a sound link was named** |
| `7010099` | 9109 | 102 | 232,117 | 122 | 2,781 | 2,685 | 30 | none |

In 9108 a link corrupted 10% for 0.7 s, and was named gray 49 s after that had ended, during *congestion*. It stayed in use.
Most likely its test had kept the old losses. The soak allows a name for any earlier fault, and so cannot see this.

All 59 mutations were caught in each clean run that tried them. So were eight bugs that were built into the program, each in a short run of one episode:

| bug | caught by |
|---|---|
| unchecked payloads | `results_are_exact`, `sent_means_held` and more |
| no duplicate check | `bits_are_equal_on_every_rank_and_run`. Four storms had missed it, so *congestion* now always sends duplicates |
| progress dies with the daemon | `resumes_from_the_acknowledged_offset`, `results_are_exact` |
| verdicts are ignored; news is ignored | `hosts_leave_a_failed_link`, both |
| probes are never full size | `nothing_hangs`: a wrong MTU is not found |
| both directions are blamed | `blame_is_exact` |
| a survey proves what it did not hear | `survivable_faults_cost_only_time`, in *split path* |

**What reading the code and aimed simulations found.** None gives a wrong answer or loses data. `4ca7ba0` mended the first, and cut the last to 0.5 and 3 s.

| defect | how to see it | what we know |
|---|---|---|
| Reordering hides loss. | 16 hosts at 400 Gb/s. A link loses 2%, and holds 10% back by 35 us. It is named but never failed, on four seeds of four. The old design took 0.4 ms. | Since `3ebdcf3` one late probe passes for a full queue, and excuses every loss. If a probe that was overtaken does not count, it takes 0.4 to 0.7 ms, and 2,000 soak seeds stay clean. |
| Heavy duplication hides loss. | The same loss, while the prober's cable repeats 90% of packets. At 10% all is well. | The old design took 0.6 to 17 ms. |
| A transfer with a surviving path can time out. | Four leaves and eight spines. Each leaf has one clean way to each other, after short faults there; nearly all other links flap, crawl, lose or have a wrong MTU. About one seed in 40 of that file, and one of 800 such files. | Since `27bd09b` its worst known seed stalls for 0.1 s, and not 0.4 s, where 9 ms is ideal. |
| A paused host stalls its job long after it wakes. | Four hosts at 100 Mb/s, simulated. After a pause of 8 s it takes 3 s more, and after 36 s 40 to 66 s more. The old design lost nothing. Three runs on processes did not show it. | Most likely the packets that waited report the pause as a delay, and nothing bounds a small window's spacing. Timestamps wrap at 34 s. |

On processes at 100 Mb/s, 2% loss by size took 9 to 28 s to find, on those crowded cores. A file that shared its hosts with
three jobs got as little as 1.4 Mb/s, as it did in the old design.

## After the opening barrier and the bounds on repeats

Somebody who had written none of the code repeated the audit at `8ea4dcc`, with four new seeds and 300 s each. The runs went two at a time on a
busy machine of 32 cores. Even seeds have three lanes. Each run caught all 75 mutations, and none was repeated.

| seed | faults | calls by ranks | that failed | files | sends | that failed | promises broken |
|---|---|---|---|---|---|---|---|
| 77301 | 116 | 241,288 | 90 | 3,233 | 3,361 | 44 | none |
| 77302 | 111 | 210,544 | 92 | 3,022 | 2,833 | 39 | none |
| 77303 | 116 | 244,580 | 104 | 3,621 | 3,765 | 25 | none |
| 77304 | 115 | 139,277 | 88 | 2,483 | 2,288 | 63 | none |

Two smaller checks were aimed at the newest changes. `test_opening_barrier.py` forms subsets over lossy links while daemons restart with empty disks, and each rank leaves as soon as
it has finished. On 100 seeds, all 26,253 calls were exact, and on more than two hosts none ended before every rank had come. The test fails on the code from before the barrier.

The other sent single messages at 20 Mb/s with a timeout of 2 s. All 99 arrived that met 75% loss, a wrong MTU on all spines but one, or a last hop at 5% of its rate, alone or with blackholes.
Neither check got a wrong byte, but two defects were found. The second is mended. The first is an explicit failure, and is [stated as a limit](../docs/collectives.md#slow-hosts): the leaf holds more than a timeout's worth of packets, and no host can take them back.

| defect | how to see it | what we know |
|---|---|---|
| A restart behind a crawling cable can time out a message, though it should cost only time. The error says that each host waits for the other, and names no cable. | Start a fabric with `--link-rate 20Mbps --lanes 3`. Hosts 0 and 2 form a group with a timeout of 2 s, and pass a barrier. Degrade `leaf1>host2` to 0.05, send 400 KB, and half a second later kill `host0` for 200 ms. | With either end killed, 8 of 8 runs failed with three lanes, and 2 of 28 with one. Captures show the leaf still delivering the old streams' packets, which no longer count, while the new ones wait behind them. Each lane had queued about 30, or a second's worth. With 10 s none of 36 failed, but one stalled for 8 s. Before `6caaacc`, 20 of 20 failed. |
| A first collective that is refused can still fail its group, though `WEFT_INVALID` should leave it unharmed. | With 1,023 requests in flight, call the first collective of a group of three hosts. Let the requests end, wait out the timeout, and call it on all ranks. | It failed 5 times of 5. The opening barrier takes the last request and stays in flight, so it times out unless the other ranks come. The library now begins it only if there is room for both. |

Besides [promises 43 to 59](../tests/audit/README.md#promises-that-it-does-not-check), the audit does not check that a first collective waits for all ranks, `weft_find_sender`, `weft_find_caller`,
renamed and renumbered hosts, the mismatch between hosts whose plans differ, hung disks, or what is collected after a day.

## After verdicts by four spines, and detours that are taken back

Somebody who had written none of the code repeated the audit at `e3ef784`, with four new seeds and 300 s each, two at a time on a machine of 32 cores at a load
of 50 to 80. No run got a wrong byte or lost a file, and none was repeated. The three clean runs each caught all 75 mutations.

| seed | faults | calls by ranks | that failed | files | sends | that failed | promises broken |
|---|---|---|---|---|---|---|---|
| 77311 | 9 | 44,761 | 0 | 750 | 367 | 2 | **`nothing_hangs`, in *split path*,** which ended the run in its fourth episode |
| 77312 | 111 | 167,545 | 64 | 2,897 | 2,449 | 64 | none |
| 77313 | 114 | 327,236 | 96 | 3,802 | 3,549 | 74 | none |
| 77314 | 111 | 173,526 | 54 | 3,129 | 2,940 | 71 | none |

**In 77311 a file crawled, but did not hang.** The audit allows each client 120 s for two files, and one file of 4.0 MB had come only to 3.6 MB. Its sender had ranks of all
three jobs, and [its files together have a weight of 1](../docs/api.md) against 16 for each job. They got about 1.4 Mb/s, and a 49th of the 55 Mb/s that the host last sent is 1.1.
In the end five files shared that. So the audit can ask more than the weights promise. Its limit was not changed, and the seed stands as a failure.

**The same run showed a defect of `e3ef784`:** the leaf's only way out had healed, and was still labelled dead two minutes later. It carried the data all the same. In one pair of runs
under the same faults, an all-reduce took a tenth longer with that label than without, so we cannot rule out that it tipped the seed.

| defect | how to see it | what we know |
|---|---|---|
| A healed direction does not return while its reverse is dead and some of its detours are too. | Start three leaves and six spines, with two hosts on each leaf. Blackhole `spine1>leaf2`, `spine2>leaf2` and `spine3>leaf2` for good, and `leaf2>spine1` for 5 s. | At `5f692bc` it was back within 2 s of healing, and at `e3ef784` not in a minute. A probation needs its dead detours to stay set aside. Now 256 returns put them back, and two losses then cancel what those returns had earned. No checker of the audit sees this, since it heals all faults at once. |

A trial build that takes no detour back during a probation brought the link back within 3 s. It kept every promise in soak seeds 1 to 20,000, which include 17166.

Reading the other changes since `8ea4dcc` found no defect. The figures for [four spines](verdicts-under-adverse-timing.md#news-that-met-other-dead-links) hold: 63 leaves by 32 spines are 2,016 packets,
which at 122 bytes take 0.49 s at 4 Mb/s. With four dead uplinks of eight, two copies missed 13.3% of 14,000 leaves, where one in seven is 14.3%. Three copies missed 2.8%, and four missed none.

## After outdated losses, and a fresh run of probes for gray verdicts

Somebody who had written none of the code repeated the audit at `74fcd49`, with 300 s for each seed, three at once on a machine of 32 cores at a load of about 40.
Two seeds were new, and 77311 was run once on the mended code. Each run caught all 75 mutations, and none was repeated.

| seed | faults | calls by ranks | that failed | files | sends | that failed | promises broken |
|---|---|---|---|---|---|---|---|
| 77311 | 112 | 207,822 | 134 | 3,061 | 3,214 | 83 | none |
| 77322 | 111 | 154,452 | 62 | 3,238 | 3,327 | 111 | none |
| 77323 | 114 | 296,291 | 55 | 3,813 | 3,518 | 113 | none |

A seed does not fix the scheduling, and the load was lower than before. So this pass does not prove that the dead label was what failed 77311, and the audit can still ask more of a file than its weight promises.

**The healed link now returns.** Under the faults of the last section it was back about 1.4 s after healing, and about 2.4 s with a fourth spine dead. Each was tried once.

Reading the changes since `e3ef784` found no defect, and soak seeds 773000001 to 773003000 kept every promise. Simulations aimed at the new rule for gray verdicts compared `74fcd49` with its parent, on 20 seeds each.
They ran an all-to-all of 64 MiB on four leaves of four hosts, with four spines at 400 Gb/s. A link that loses 0.3, 0.5 or 0.6% one way is still named on every seed. A loss of 2% that begins 1 ms after another link's blackhole
is now failed within 0.7 ms and never named gray, where the parent took up to 1.3 ms and named it on six seeds. `74fcd49` added no test, so it rests on `wider/sim-all-to-all`, which its parent also passes on most seeds.

The same simulations found one defect, which is older than that change. It gives no wrong answer.

| defect | how to see it | what we know |
|---|---|---|
| A cable that loses 0.5% each way is mostly neither named nor failed, though [the promises](../docs/promises.md) say that such a loss is named if probes meet it. | In that simulation, let `leaf1-spine2` lose 0.005 from 500 us on. | Within 15 ms it was named on 2 seeds of 20, and on the same two by the parent. Within 110 ms it was named on 2 seeds of 10, one direction was failed on one, and nothing was said on seven. Steps stayed within 1.21 of the ideal. Most likely the cable's own loop, which loses 1%, is above the 0.8% that a gray verdict allows, while each direction's detours lose too little to fail it. |

## What the documents leave out

- A relapsing link is held out for at most a minute. One flap of two seconds is enough to earn that
  at its next failure, and a run that ends with such a link waits for it.
- The direction of a silent fault is exact only while other paths can show it. With none, both
  directions are blamed, so storms are held only to the right cable.
