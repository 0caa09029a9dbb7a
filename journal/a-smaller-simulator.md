# A smaller simulator

> **The two drivers.** Sparse tables save an eighth of a large simulation's memory. Prefetching saves no time.

**The problem.** `sim-planes-full-size.toml` needs [about 54 GB and over half an hour](sixteen-thousand-hosts.md#the-full-size-with-small-tensors), and its profile looked like cache misses.

| commit | change |
|---|---|
| 7d22f7e4 | Open loss reports are kept in the order of their times, and not all walked whenever one is due. |
| bf197074 | A simulated host's state is fetched ahead of its packets. |
| b9370333 | Two tables with a row for every host became sparse, paths lost fields that few need, and old lists of paths were freed. |
| ffce69ca | Those lists are kept again, since one was read after it had been freed. |

## What they gained

The scenario was cut down to 16 hosts a leaf and 16 groups, so 2,048 hosts, with each host's fault moved to a host of the same rack. The spine died at 0.75 ms and the leaf at 1.15.
It ran with `--threads 32 --until 1.3ms`, which is 59 million packets, three times each and in turn, on an idle VM of 32 AMD EPYC cores.

| | wall time, s | processor time, s | peak memory, GB |
|---|---|---|---|
| before (c90651e4) | 25.1, 25.4, 28.1 | 684, 686, 697 | 9.96, 10.1, 10.1 |
| the first three (37bc7022) | 25.5, 25.5, 26.2 | 682, 684, 699 | 8.20, 8.21, 8.23 |
| and ffce69ca | 24.5, 25.0, 25.4 | 670, 682, 686 | 8.71, 8.87, 8.95 |

All nine results have the same checksum, once those three figures are left out of their JSON.

**Memory fell by 12%, and time did not change.** The first three commits were timed only together.
The full size has eight times the state and was not timed, so prefetching may still gain there. If it does not, bf197074 should go.
