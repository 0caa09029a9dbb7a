# The last checks of 0.4

> **The two drivers.** Timings beside earlier releases, fresh seeds and worlds, and how far the scenario of 16,384 hosts got.

## Beside earlier releases

Each pair took turns on an idle VM of 32 cores, three times. Where a cell has three figures, they are the three runs.

| | earlier | 0.4 |
|---|---|---|
| run-four-faults beside the first version (`6773153`): the median step | 1.057, 1.071, 1.064 | 1.105, 1.095, 1.103 |
| its worst step | 1.067, 1.354, 1.077 | 1.150, 1.199, 1.144 |
| the same beside 0.3 (`13b49423`): the median step | 1.067 | 1.096 |
| its worst step | 1.108 | 1.130 |
| `weft bench allreduce` beside 0.3, at `3568b618`: 8 B | 275 us | 269 us |
| 8 B in place | 332 us | 176 us |
| 256 MiB | 106 ms | 73 ms |
| 256 MiB in place | 118 ms | 130 ms |

The median step is 3% slower than before. That is the size of the ring's [guard bits](guard-bits.md) on 64 hosts.

`./dev peers` had stopped compiling when the ranks' loop of steps changed, and nothing in CI ran it. `./dev rivals` now does.

## 200,000 fresh seeds

`weft soak --first 810000000 --seeds 200000` at `591dac85`, in the plain mode only. None gave a wrong answer. Eight failed, where five are allowed, and [five of them pass now](eight-fresh-seeds.md).

| broke | seeds, each after 810 |
|---|---|
| *completion*, by a needless timeout | 064474, 180332 |
| *completion*, by naming the wrong host | 117588 |
| *nothing hangs* | 049871, 133843 |
| *reaction* | 040919 |
| *healing* | 129162 |
| *just blame* | 189202 |

A second 200,000, from 820,000,000, ran at `37bc7022` after those mends. Five failed, none by a wrong answer or a hang. None was traced.
That build read freed memory when it reported an overflow, which `ffce69ca` mends.

| broke | seeds, each after 820 |
|---|---|
| *completion*, by naming the wrong host | 059569, 137008, 148645 |
| *detection* | 099641 |
| *just blame* | 022844 |

## 1,000 fresh worlds

From 5,600,000, with one plane and the same build, 990 kept every limit, where 995 must. Eight had data on a failed link for over 20 ms after its onset, and one of them never blamed it. One kept it there for 14.6 ms after a verdict, and one had a step of 1.306.

We read six of the eight. Each has 25 Gb/s, and a loss of 2 or 3% that spares small packets. So we took the first 70 such worlds of up to 64 hosts from 5,800,000:

| | miss a limit | by the 20 ms | worst step |
|---|---|---|---|
| 0.3 (`13b49423`) | 4 | 2 | 1.341 |
| 0.4 | 6 | 6 | 1.270 |

That fits the probes' [smaller share](one-budget.md), which buys the 1.3 with later verdicts. Sharing one test among a leaf's hosts might keep both, and has not been tried.

## The full size

`sim-planes-full-size.toml` was started twice, and stopped each time once it could no longer keep its limits of 30 minutes and 64 GiB.

| | reached | processor time | memory |
|---|---|---|---|
| on 28 otherwise idle cores | 1.8 of 6 billion packets, in 16 minutes | 24,400 s | 63 GiB |
| with fewer draws (below), on shared cores | 3.9 billion, in the fourth step | 57,800 s | 62 GiB until the leaf died, then 84 |

By the lines of progress, which come every 0.48 ms, the first two steps took about 3.05 ms each, and the one in which the leaf died about 3.6. A stopped run gives no ideal, blame or overload.
With every port whole the ideal would be 2.54 ms, so the median's limit of 1.15 is doubtful.

**A quarter of the time went to `LossReporter::expire`,** which walks all of a host's open reports. A report of a delay waits for its turn, and each drew a new time in every turn, waking the host.
Now only about eight draw. The walk's share fell from 19% to under 5% early in the first step, but was 25% after the leaf had died, and the time for each packet hardly changed. So that is no mend of the cost.
It does not show with 16 racks. The next steps are to keep the reports in the order of their times, to find why so many are open, and to find what takes 22 GiB when all groups change their plans.

## A test of the waiting threads

A model that had not written `8995d195` read it and tested it on processes.

**`weft_find_sender_within` threw late answers away.** So a limit that was always too short found nobody, one of two senders lost every turn, and a caller that polled never heard that its daemon stayed down.
While one answer was late, other calls returned at once, whatever their limit. To wait for it and then ask again would have mended only the last. Now the next call with that tag inherits the question.
Such an answer can be old, so the library notes each receive that is started meanwhile, and asks again if the answer names that sender, or nobody.

**Nothing else broke,** and these ran with that mend:

| what | how |
|---|---|
| PyTorch on what ships | 16 jobs of two or three ranks. Four groups each had a thread of blocking and chained collectives, inexact sums, or exchanges from named ranks and from any. Waits were shared, polled or limited, among signals and forks. Daemons were killed or frozen 494 times, and six jobs ended in aborts and `shrink_group`. |
| ThreadSanitizer | `test_api_waiting.py`, in which threads poll through restarts. The backend is not built under it. |
| the float32 ring | On 4 to 8 hosts, sums of integers and subnormals are exact, infinities and NaNs are right, and normal inputs lean by under 0.01. Simulated on up to 128 hosts, an average of equal values showed no error. A constant tensor cannot but lean, so the promise says *varied*. |
| the copy in two streams | 26,244 sizes and alignments, under AddressSanitizer. |

One more job hung, in a forked child that called `all_reduce`: it had inherited the lock of PyTorch's flight recorder, and never reached Weft. Later children called the backend itself.

## The outside check again

Each ran once, at `7d5396d4`, on fresh seeds. The load was 42 to 129 on 32 cores, and steal under 0.1%. The two audits shared six cores.

| run | faults, calls and files | outcome |
|---|---|---|
| `./dev promises 785111`, all 95 parts | 875, 114,468, 3,717 in the storms | 118 promises held, and 14 were untried |
| `./dev audit 785112` | 116, 146,197, 4,289 | clean |
| `./dev audit 785111` | 115, 189,613, 4,124 | **failed:** 48 violations of `saved_means_on_disk` |

**The testbed had half deleted a disk.** While it gave host5 an old one, the audit's consumer removed a file there. The deletion stopped 27 ms later with "No such file or directory", and the host started on what was left.
So it had its records of deliveries but not their files, and answered repeated sends as if a consumer had taken those. The testbed now moves a disk aside in one step, and a test repeats the race.
By reading, the copy that makes the old disk can meet the same race.
After that mend, `./dev audit 785111` ran once at `a084a948` and was clean: 121 faults, 151,879 calls, 2,868 files, and all 77 mutations caught.
It was not confined to six cores, and the load fell from 75 to 9. It emptied a host's disk three times, but gave no host an old one, so it did not repeat the fault that had failed.

The five parts that `./dev audit` adds then ran at `35fca7d8`, which has the announced cablings, on seed 785113. No promise broke, but `storm_planes_dpdk` failed its check of the judge.
One mutation spoils the first chain with an all-reduce, and expects P95 to break. The judge named P4 and P104, as it does for a chain that met no fault. That chain must now break P4, and the first that met a fault P95.
With that change, at `a084a948`, the part ran once more on that seed and passed: 61 faults, 4,313 calls, and 34 of 34 mutations caught.

A model that had not written `dfa69b8f` (late answers about senders) read it, and found no wrong sender or blocked call. A group that is destroyed with a question open while its daemon is down does not harm the client's other group. Two things are open:

- **A limit of 0 does not serve to poll more than 64 pairs of group and tag in turn.** The 65th drops every answer that waits. In 30 rounds, a waiting send was named 15 times with 64 tags, 3 times with 65, and once or never with 100. With 100 tags and a limit of 10 ms it was named in all 30.
- By reading, and older than that commit: the daemon keeps one turn for each receiver, not for each tag. So questions about two tags in turn can name the same sender for a tag for as long as it has sends waiting.
