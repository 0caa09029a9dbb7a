# The second reading of what 0.5 changed in its tests

> **Proof.** Every test, limit, checker, promise and tier that was changed or removed since 0.4.1, and whether it is as strict as before.

The reader wrote none of these changes. The method was to read `git diff 44f8f1da` of `scenarios`, `tools`, `.ci`, `lab/soak`, `tests` and `docs/promises.md`, but for hunks that only add or rename.
It was read up to f81ab730. No scenario's limit, and no existing seed, workload or timing of a fault test that remains, was changed, but as listed here.

## Looser

| what | before | now |
|---|---|---|
| P72 | nodes can be upgraded one at a time under running jobs "from 0.4 on" | "from 0.5 on". The list's own rule forbids rewording. The changelog has the step: stop everything first |
| P336 | "from 0.4 on" any node can go back until all speak the newer protocol | It was untrue from 0.4.1 to 0.5, and was reworded like P72 after this reading. Its tests now go from protocol 5 to 6 |
| P205, P334, `test_older_programs.py` | programs built for 0.3 ran, and each function, constant and structure was compared | Withdrawn. **No test compares the library with any release's header.** By hand: since 0.4.1 the header only gained three functions and comments, every exported function is still there, and 0.4.1's library sums and broadcasts on 0.5's daemon |
| `test_api_builds.py`, and its row in `docs/api.md` | different builds in one job gave `WEFT_MISMATCH` | The test is gone, and the row is now removed too. By hand: a job that mixes the libraries of 0.4.1 and 0.5 still gets that error. A job on 0.4.1's library alone is served, and keeps that library's wrong answers |
| `test_a_step_goes_on_beside_a_failed_call_that_owes_it_nothing` | the step went on after another call's error, or a refusal | only after the failed call's own error. The test is looser because the product is stricter: a program that followed 0.4.1 can now get `WEFT_ABORTED`. The changelog has the step, and `test_spoilt_outputs.py` holds the refusal |
| `docs/promises.md`, part 2 | a link is held out for a minute at most | A lossy one also needs 400 probes, which can take longer. **P57 still says a minute**, so this has since been listed as a known issue |
| the same | a verdict takes longer on slow links and for faint loss | also under overload, and for a minute or two after. Only `sim-faults-after-starvation` limits it, by 3 s for data to leave |
| the NCCL tests | versions 8 and 10 of the interface | version 10, as the plugin |
| `test_each_row_has_a_script` | each row of the known issues' tables had a script | `test_lists.py` asks for none. 11 issues of 72 had none when this was read, against 13 of 77 |
| the audit | only idle tiers ran beside it | It has eight cores of its own, but shares the disk with builds and tests. Its checks and fabric are the same, so it can fail more easily, but not pass more easily |
| the simulated tiers and clang-tidy | everything ran every time | A result is reused if the program, its libraries, the processor and the input are the same, and one in twenty is computed again. Limits are judged afresh. Most scenarios now run on one thread, so the simulator's threads get less exercise |

## New checks that excuse something

- The tier skips seeds 27, 82 and 188 of the 200 of `--starved`. They are listed with the known failures, and so are 534, 909 and one of `--sliced`, which lie beyond it. About 2% of that mode's seeds fail, so it is not yet a check that fresh seeds pass.
- With `--lane-lag`, the checker of patience judges a timeout only on the host that gave up. Without that option it is unchanged.
- `sim-faults-after-starvation` has no limit on slowdown.
- The new `run-full-size` is held to 1.6 at the 99th percentile. The promised 1.3 is only its aim, and it has no limit on reaction or on a link's overload.
- On crowded machines of switch processes, `weft init` now writes a `stall_allowance` of 3 s. P56 is easier to keep there, and a verdict on a silent link can wait that long.

## As strict

| what | why |
|---|---|
| the two tests of drains that wait | A stuck link holds the drain for 2 s at least, where 2% of loss held it by chance. The assertions are the same |
| `ResumedSlices` | The same assertions, with the one that shows that the race was met. Another lane now lags too |
| the simulator's resubmitting | It completes a call that the restarted host remembers as a success of the same incarnation. `LocalGroup::add` does the same in the daemon |
| `Soak.DrawsEveryKindOfFaultAndOfCollective` | It still asks for every kind. The starved plans add only the new one |
| `tools/judge.py` | Only the new algorithm gets another ideal |
| `test_keys_and_upgrades.py` | Every protocol number is one higher |
| `strangers_test` | A nameless daemon is refused, where one of this fabric was admitted. The changelog has the step |
| the soak's tier | The same seeds in batches, which a test of the tier counts, and more modes. Seed 312 of `--lossy` runs again |
| the sanitizers | The same tests, some at once |
| planted bugs | The same bugs, three of them in moved files |
| five scripts of open bugs | Four have become tests that must pass. The fifth was the upgrade from 0.4.0 under running jobs, which is no longer promised |
| the tests of documents and of stored states | They cover more |
