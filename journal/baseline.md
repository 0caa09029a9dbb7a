# The baseline

> **The two drivers.** Commit `6773153`, the first that did the main job, and its figures.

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

## The first design

The baseline grew into the first design, whose last commit is `fcc8199`. Its switches stamped delays into packets. It took turns with
`794c509`, whose switches only forward, on one VM ([every run](../docs/data/scenarios.txt); [the main job](performance-before-0.3.md#against-earlier-versions)).

| | `fcc8199` | `794c509` |
|---|---|---|
| run-half-down, p99 slowdown | 1.066, 1.060, 1.063 | 1.126, 1.121, 1.130 |
| run-half-down, ms from onset to last packet | 0, 2, 0 | 152, 148, 152 |
| run-timing, p99 slowdown | 1.053, 1.053, 1.054 | 1.085, 1.087, 1.086 |
| run-timing, ms from onset to last packet | 486, 462, 476 | 124, 105, 148 |
| run-timing, longest overload in ms | 0.9, 1.8, 0.9 | 1.8, 1.8, 1.8 |
| run-timing, peak load over 2 ms | 1.29, 1.27, 1.28 | 1.49, 1.39, 1.48 |
| run-crowd, p99 slowdown | 1.205, 1.205, 1.217 | 1.308 (the VM's first), 1.182, 1.179 |
| run-crowd, ms from verdict to last packet | 27, 5, 20 | 222, 296, 382 |

Those switches reported a dark link at once. Hosts must now find it for themselves, which the first step of run-half-down pays for.

Figures of earlier code from other VMs, which the present code does not match or has not been measured for:

- At `f6b2f5a`, 64 hosts held 1.3 at 500 Mb/s (1.13 to 1.21), and 16 hosts at 1.5 Gb/s. At `794c509`, 64 hosts at 500 Mb/s take 1.39 to 1.51.
- Through kernel switches, the striped ring of `./dev peers` took 1.05. At `794c509` it takes 1.16 to 1.18.
- Idle, 2,048 daemons used 0.08 cores, and the largest held 13.9 MB (`bench/idle.py`).
- 2,048 hosts were back in sync 0.4 s after the controller's restart, on under 0.03 cores (`bench/controller.py`).

Between the two, `8cbeff8` took 1.24, 1.33 and 1.40 in run-kernel-four-faults, until hosts sent [packets in runs](cheap-packets.md#runs-on-slow-links).
