# What the mends cost the main job

> **Proof.** The main job is as fast as it was, within the spread of three runs. Hooks of PyTorch lose their overlap.

`9d21989` and `ca61f29` were run in turn on a quiet VM of 32 cores, three times each. The figures are each run's worst step, as a multiple of its ideal.

| scenario, on real processes | `9d21989` | `ca61f29` |
|---|---|---|
| `run-healthy` | 1.112, 1.168, 1.200 | 1.114, 1.110, 1.093 |
| `run-four-faults` | 1.117, 1.114, 1.130 | 1.131, 1.147, 1.139 |
| `run-kernel-four-faults` | 1.178, 1.194, 1.167 | 1.167, 1.217, 1.192 |
| `run-timing` | 1.087, 1.088, 1.083 | 1.080, 1.087, 1.081 |
| `run-timing`'s longest overload, in ms | 3.2, 1.8, 4.5 | 1.8, 1.8, 2.3 |
| processor time of all four, in s | 756, 780, 757 | 760, 779, 777 |

So three runs show no cost beyond their own spread, except perhaps 0.02 in the first step of `run-four-faults`.
Simulated, 254 of the 256 drawn worlds that CI runs keep every limit at `fae1e3d`, with a median worst step of 1.073. The two at full size were not run again.

The same was done for `85d616c`, which is release 0.3.2 but for two small mends:

| | `9d21989` | `85d616c` |
|---|---|---|
| `run-four-faults`, on real processes | 1.141, 1.140, 1.122 | 1.123, 1.115, 1.176 |
| `run-timing`, the median and the worst of 18 runs | 1.086, 1.107 | 1.086, 1.116 |
| those of the 18 that overload a link for over 2 ms | 9 | 8 |
| `sim-controller-lost`, simulated | 1.051 | 1.060 |
| processor time of all these, in s | 1,096, 1,074, 1,172 | 1,139, 1,176, 1,233 |

So steps on processes are as before, simulated ones take 0.01 more, and all take about 7% more processor time.

And for `8df2bd8`, which is release 0.3.3 but for one mend:

| | `9d21989` | `8df2bd8` |
|---|---|---|
| `run-four-faults`, three runs | 1.122, 1.145, 1.147 | 1.140, 1.213, 1.187 |
| the same, ten more on another VM: the median and the range | 1.121, 1.10 to 1.15 | 1.129, 1.09 to 1.15 |
| `run-timing`, the median and the worst of 12 runs | 1.085, 1.106 | 1.158, 1.162 |
| those of the 12 that overload a link for over 2 ms | 5 | 0 |
| `sim-controller-lost`, simulated | 1.051 | 1.060 |
| processor time of all but the ten, in s | 855, 967, 844 | 905, 926, 909 |

So `run-timing` [pays 0.07 for keeping the 2 ms](bugs/t9-overload-on-processes.md). The first three runs of `run-four-faults` suggested a cost, which the next ten did not bear out.

Each bug's entry has its own costs. Those that a user is likeliest to notice:

- `weft_send_file` [syncs a source that may be open for writing](bugs/n-a-source-rewritten-early.md), and reads through one on tmpfs: 0.1 s for 256 MiB.
- Under a communication hook of PyTorch, and under torchft, [one bucket is in flight at a time](bugs/w4-the-order-of-callbacks.md). That was not timed.
- [Only 16 operations of a queue run at once](bugs/h4-many-operations-swamp-a-daemon.md), which may slow a stream of tiny messages. That was not timed either.
- A tenant's job [allocates all that it lends](bugs/s9-memory-charged-to-the-daemon.md): 193 MB in place of 64 for an all-reduce of 32 MB.
- [A file](bugs/f1-slow-and-busy-disks.md) of 1 GB took 3.2 s in place of 2.9. With half a second added to each sync, one of 200 MB took 1.7 times as long.
- [Windows into a leaf that has lost links start smaller](bugs/t1-contenders-of-a-leaf.md). In one drawn world that takes the mean worst step from 1.17 to 1.23, and two seeds of twelve over 1.3.

    bench/real_runs.py build/weft scenarios/run-four-faults.toml
