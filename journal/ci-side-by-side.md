# CI's tiers side by side

> **Proof.** Tests on real processes mostly wait, so simulations now run beside them, on whatever cores are idle.

**The problem.** `.ci/run` took 5,046 s on 32 cores, of the 5,400 that it may. It ran one tier after another, and nobody had
kept the tiers' times.

## Where the time goes

Each was taken by itself, on a machine that other work kept at a load of 40 to 90. So only the CPU times mean much, and a quiet
machine needs less. `.ci/run` prints both times for every tier. Its CPU times leave out daemons that detach themselves.

| tier | core-seconds | how we know | wall time, on 8 busy cores |
|---|---|---|---|
| soak | 9,200 | a fortieth of it | |
| judge | 6,000 | the times in `docs/data/findings/judged.jsonl`, and six of the wider scenarios | |
| build with ASan | 6,000 | 13 files; the plain build and TSan's were not measured | |
| lint | 4,100 | 10 files of the product; all those of the tests, which took 1,670 | |
| worlds | 2,600 | ten seconds each, not measured again | |
| build of the fuzzers | 1,750 | whole | 271 s |
| planted | 1,550, now 520 | whole | |
| python | 1,280 | whole | 304 s |
| referee | 915 | whole | 544 s |
| fuzzing | 870 | whole | 331 s |
| open bugs | 690 | whole | 269 s |
| system tests | 665 | whole; their durations add up to 1,770 s | 167 s with 12 workers |
| unit tests | 570 | whole; under the sanitizers not measured | |
| examples | 440 | whole | 267 s |
| studies, service | 95, 75 | whole | 39 s, 95 s |

We had guessed that the tests on real processes were the bulk, and needed more workers. They use a tenth of the CPU time, and
left most cores idle for all of theirs. We put the whole at about 50,000 core-seconds, or 26 minutes of 32 cores, and three quarters of
that are compilers and simulations. So the schedule has only to keep every core busy. **From now on, 2,000 core-seconds of new
tests cost a minute, and a test that waits costs nothing.**

## The schedule

It has since [changed](ci-from-a-cache.md).

1. All downloads and builds. They write gigabytes, which would hold up a daemon's syncs.
2. The tiers on real processes, in four queues, with as many workers as before.
3. Beside both, from the first build on, all that is simulated, under `SCHED_IDLE`. It has two queues, so that one fills the other's tails.
4. The tiers that hold real processes to times, each alone. A tier that the schedule does not name runs here too.

A machine with under 16 cores or 48 GiB runs one tier at a time, as before.

**No tier is confined to some cores,** as we had first planned. A fabric takes its tick and its lanes from the cores that it sees,
and the audit and `test_lanes.py` do less on few. Counts of seeds, worlds and scenarios now go by the machine, even under `taskset`.

## The first whole run

**It took 4,129 s, and not 35 minutes.** It began at `0d2a3339` on 32 cores, with the plain build cached and the sanitized ones not. 4% of the time was stolen, and
other work took roughly 25,000 core-seconds beside it.

| tier | core-seconds | our estimate |
|---|---|---|
| tests under the sanitizers | 19,065 | none |
| judge | 14,665 | 6,000 |
| builds with sanitizers and for the fuzzers | 11,063 | 7,750 |
| worlds | 8,090 | 2,600 |
| soak, its first 64,000 seeds | 6,346 | |
| lint | 4,632 | 4,100 |
| test; python | 2,769; 1,721 | 1,235; 1,280 |

That is about 76,000 core-seconds in all, or 40 minutes of 32 cores, before the tiers that run alone, of which the audit takes 13. The estimate left out the simulations among the sanitized
unit tests, and direct sums have since made `auto` two to three times as dear to simulate. Those two must get cheaper, and the audit, which mostly waits, could run beside the simulations.
The worlds waited for the judge's longest scenarios, and have moved to the other queue.

On a quiet machine the same commit took 2,852 s.

## Cheaper sanitizers, and no tier alone but the timed one

| change | gain by itself |
|---|---|
| Clang's ASan, with its runtime linked statically, for GCC's | one simulation test took 11 s for 24, against 1.5 unchecked. The build and all its tests take 7,500 core-seconds, for about 24,000 |
| not checking for use after return | 24 s to 14 with GCC, and 11 to 9 with Clang. Not taken: it is a weaker test |
| huge pages for the idle tiers' heaps | 9% on 100 seeds of the soak, in one pair of runs |
| the audit beside the idle tiers | its 13 minutes use about three cores |

With these, a whole run at `b4b64d53` took 2,206 s and about 55,000 core-seconds, beside other work and with part of the compiler cache warm. It left out six short modes of the soak, which take 110 s.

Clang showed that a seed drew other plans than under GCC: nine calls made two draws among their arguments. They now draw in GCC's order, so seeds keep their plans.

## Smaller changes

- **The judge** runs eight scenarios at once, on four threads each. On the busy machine `sim-herd` on 32 threads had used 345 core-seconds
  when one thread had used 55, and all of it takes one thread 180. Four threads seemed to waste a fifth. With one, `sim-ring-few-paths` would take 20 minutes.
- **Planted bugs** searched 11,600 seeds in every run, 2,123 of them for one bug on one thread. What is left is compiling and linking.
- **Fuzzers** try a fixed number of inputs: about three times what 20 s of a core gave them. The live targets have slowed to
  3 to 6 inputs a second, from [30 to 80](fuzzing.md).
- **Open bugs** have four minutes each, and not together.
- **On a fresh machine** the bundle's test skipped itself for want of `patchelf`, and the open bugs ran before PyTorch was there. On a large one both now run.

## Not done

**Precompiled headers.** Fourteen standard headers took nine files under ASan from 54.8 to 45.4 s: a second a file. Over four builds that
is 70 s of CI, and only when ccache is empty. It would need ccache's checks loosened, and a second copy for clang-tidy.

**More workers.** They would shorten no queue that matters.

## A test that failed by chance

With 12 workers on 8 busy cores, `test_the_clock_stands_still_while_results_are_checked` failed. The coordinator of `weft run` woke 6 ms late, and
moved the step's start, although only a job that is still checking results may start late. A step's start is now fixed when its job
is ready. The cost: a coordinator that oversleeps by over 11 ms lengthens the step, as an agent or a rank always did. The test is unchanged.

## Lint

Ruff found no fault that mattered. mypy had 108 complaints about the PyTorch backend, most because `Channel` borrows `Group`'s methods,
and none was a bug. clang-tidy now reads all C and C++ but `bench/peers/`, which would need Gloo and Open MPI installed.
