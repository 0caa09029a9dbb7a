# The baseline

The baseline is commit `6773153`: the first that took `run-healthy` from start to finish on real processes with every
byte right. Later versions are measured against it.

    git worktree add ../baseline 6773153 && cd ../baseline && ./dev build
    bench/real_runs.py build/weft scenarios/run-healthy.toml

Measured on an otherwise idle VM of 32 cores (AMD EPYC), three runs each, with authentication on.

| scenario | p99 slowdown | CPU of the nodes | verdict of the judge |
|---|---|---|---|
| run-healthy | 1.068, 1.058, 1.061 | 129 to 133 s in a run of 7 s | passes |
| run-half-down | 1.061, 1.057, 1.055 | 189 to 206 s in 14 s | passes |
| run-four-faults | 1.087, 1.082, 1.098 | 253 to 261 s in 15 s | passes |
| run-eight-ranks | 1.077, 1.077, 1.075 | 36 to 39 s in 9 s | passes |
| run-restarts | no limit | 37 s in 9 s | passes, but see below |
| run-timing | 1.060, 1.057, 1.056 | 39 to 41 s in 14 s | **misses**: overload of 17.6, 16.2 and 17.1 ms against 2 |
| run-crowd (one run) | | 694 s in 25 s, ranks included | **fails**: the first step timed out after 14 s |

In run-timing the last packet left 1.5 to 1.7 ms after a link went dark, and 0.6 to 0.9 ms after a lossy one was named. A
blackhole took 323 ms to name, but hosts had stopped using it after 8 ms.

What it got wrong:

- **CPU.** run-healthy moves 12.7 GB, so the nodes spent over 10 CPU-seconds on each, where Gloo spends about 6.
- **run-crowd** saturated the machine. A host kept sending on a dark link for 1.5 s, and 30 directions were blamed where two had
  been found.
- **`resent_acked_bytes` could not fail for files.** See [measuring-real-runs.md](measuring-real-runs.md).
- **A busy machine ruins it.** Beside other work, at a load average of 20 and rising, steps of 1.1 s took 5 to 38 s. Every byte was
  still right. Times from a shared machine say nothing about the fabric.
