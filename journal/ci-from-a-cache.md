# CI from a cache

> **Proof.** Simulated results are kept under the program that made them, and the audit starts first, on cores of its own.

**The problem.** `.ci/run` took 41 minutes and 59,000 core-seconds [side by side](ci-side-by-side.md). Simulations were 43,000 of those, and most
changes alter none of their results. The audit took 13 minutes, and began only after every other tier on real processes. The aims were 15 minutes with
the simulations' results at hand, and 28 without.

## The cache

A result's key is the program's bytes, its libraries' bytes, the processor's flags, the scenario's name and text, and the arguments but for `--threads`.
`weft` itself changes with every commit, so the same objects are linked again as `weft-sim`, `weft-soak` and `weft-soak-clients`, without symbols or build id. Users' programs are as before.
The judge and the worlds are unchanged: they are handed `tools/cached_weft.py` in place of `weft`, and judge what it gives them afresh.

- **One hit in twenty is computed again,** and must agree in all but the machine's own times and memory. The worlds tolerate two misses, so a difference fails the tier by a record of its own.
- **The soak runs in batches** of 100 or 500 seeds, each on one thread. With more, which seeds have run when it stops is a matter of chance. Batches also end together: each of the twenty modes used to leave cores idle in its tail.
- **Crashes are not kept,** nor anything from real processes. Scenarios that limit their own wall time are never taken from the cache.
- **Planted bugs keep only a seed:** the one that last caught the bug on this machine. It is run again each time.
- **A hit costs 0.3 core-seconds,** for Python and the hashes. The cache is cut to 1 GiB, oldest use first.

Choosing tiers by the files that changed was not tried: every ten commits in a row touch the simulator's sources. A key of bytes also survives changes to comments, tests and dead code.

## Lint and planted bugs in batches

clang-tidy reads the build's batches of ten files, and skips one whose files, options and configuration have passed before. We planted a fault for each of its checks, in a file that a batch includes.
All were caught but two. `misc-unused-using-decls` looks only at the main file, so it runs by itself on the files that have such a declaration. `bugprone-dangling-handle` had never found anything, since version 14 does not know libstdc++'s `string_view`.

A planted bug is compiled with its whole batch. Linking the one changed file ahead of the batch would be cheaper, but the batch's other files would keep their inlined copies of the right code.
At `-O1` and without line tables, all 73 cost about 800 core-seconds. Lint went from 4,600 core-seconds to about 650 (part of it was cached), and takes 39 in another checkout of the same sources.

One thing is lost: nothing checks any longer that a source compiles by itself. A missing include shows when its batch next changes.

## Why the audit failed by chance

| cause | how we know | now |
|---|---|---|
| A healed link stayed out on a machine that stalls | [three runs of four](bugs/stalls-keep-a-healed-link-out.md) | mended in 0.4.1 |
| The testbed half deleted a disk while a consumer removed a file | [one run](last-checks-of-0.4.md) | mended in 0.4.0 |
| **The copy that makes an old disk met the same race,** and `weft fault` failed | suspected then. A test now shows it at the first try | the copy skips what has gone |
| **Idle work did not yield to the nodes** | the table below | it has a session of the least weight |

With autogroups, Linux shares a core between sessions first, and `SCHED_IDLE` counts only within one. Each node of a fabric starts a session. So the simulations, which we took for harmless, competed with the nodes as equals.
A process that wakes every millisecond and works for half of one, on a core with an idle spinner:

| the spinner is | late by, at the median | at the 99th percentile |
|---|---|---|
| in the same session | 0.07 ms | 0.10 ms |
| in another, as in CI | 0.07 ms | 3.86 ms |
| in another, of niceness 19 (`tools/when-idle`) | 0.07 ms | 0.11 ms |

No failure was traced to that, but stalls are what the first cause needed. Four causes are all that we found, which does not show that there is no fifth.

In the first whole run it passed, in 764 s. The audit chose its fabric's size, rate and tick by the cores that it could see. It now goes by the machine. On only two cores the full fabric of seed 2 was clean, in 564 s and 773 core-seconds, so eight are enough for both seeds and the five further parts at once.

## The first whole run

**Neither aim has been met.** The run was at `7c9535e0`, with no simulation of that program cached, the plain build cached and the sanitized ones not, and some other work beside it. It was stopped after 29 minutes, with the worlds and the nine largest scenarios unfinished.

| tier | from, s | took, s | core-seconds |
|---|---|---|---|
| builds with sanitizers, and for the fuzzers | 1 | 413 | 5,184 |
| audit | 44 | 764 | 2,352 |
| lint, planted, types, studies | 44 | 456 | 1,111 |
| soak | 44 | 1,505 | 11,386 |
| referee, service | 420 | 429 | 659 |
| python, examples | 420 | 703 | 2,627 |
| test, fuzz | 420 | 847 | 3,431 |
| sanitize | 420 | 1,156 | 8,880 |
| open bugs | 1,576 | 209 | 749 |

The cores were busy whenever we looked. With about 21,000 core-seconds for the judge and the worlds, a cold run needs some 57,000, or over 30 minutes. We had hoped for 48,000: batches saved less under Clang's sanitizers than in the plain build, and new tests took much of the rest.

Since then both sanitizers' unit tests run at once. At `9d1a3cf4`, with the builds, the scenarios and most worlds cached, but not the soak, a whole run took 1,353 s. The sanitizers took 1,106 s of that, and the open bugs the next 209.
All passed but the audit, which found [a hang](bugs/a-departed-caller-sets-the-pace.md). Filling the judge's cache had taken 1,047 s and 22,000 core-seconds. What stands in the way:

- **The sanitizers' tier is the longest chain,** and the open bugs wait for it. Under ASan, 98% of the unit tests' time goes to five layers that only simulate. They could be cached under their programs as the scenarios are.
- **Scenarios on many threads starve beside single threads.** A round waits for whichever thread has lost its core. After 20 minutes `sim-survivors` had had 653 core-seconds on twelve threads, and scenarios on one thread 260 each. They would do better after the soak and the worlds, with no more threads than cores.
- **The 1,800 system tests take 637 s on eight workers.** More workers were not tried.

The python tier failed, because PyTorch's folder of extensions held a backend of the same sources that was linked to another `libweft`. The tiers now keep a folder of their own.

## Builds

A clean `pip install` from a git URL, with ccache off and on a busy machine, took 1,070 core-seconds at `d498ed8a`, where `44f8f1da` took 3,780. That is the gain of batches: the wheel already built only `weft` and the library. Dropping line tables would save 3% of one batch, and was not done.
`./dev unit LAYER` builds that layer's tests and only the layers that they include.

## Cheaper misses

Only the eight longest scenarios get several threads, and they start first. Before, all had four or sixteen, and four wasted a fifth.

**Profile-guided and link-time optimisation together were tried, and not taken.** Core-seconds, in one pair of runs side by side on a busy machine, with other scenarios and seeds for training:

| | as shipped | optimised |
|---|---|---|
| `wider/sim-auto-prime` | 50.6 | 44.6 |
| world 3 | 18.3 | 16.2 |
| 150 seeds of the soak | 11.2 | 8.8 |

Both scenarios' results were identical. That would save about 5,000 core-seconds, but the two builds and the training cost 1,400, and three minutes before the first simulation can start. So the gain is under two minutes, and only when the cache is cold.
For that CI would judge code that does not ship. GCC also refused the profile in one build of two, saying that source locations had changed. `-O3` was not tried, since the simulator waits for memory.

## Sanitized unit tests that only simulate

Six layers' unit tests touch no clock, file or socket, and are most of the sanitizers' 14,000 core-seconds. `tools/cached_units.py` keeps that a layer's very program has passed, and then runs one test in twenty. A failure forgets all. No whole run has yet been timed with it warm.
At 4276d421 a cold run needed about 90,000 core-seconds, which is 47 minutes on these 32 cores: the judge 28,000, the soak 16,000, the sanitizers and their builds 20,000, and the worlds 11,000. Warm, the audit and the system tests each take 14 to 15 minutes by themselves. **So neither aim is met.**
