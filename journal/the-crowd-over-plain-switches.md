# The crowd over plain switches

> **Placing packets.** 2,048 processes keep their limit on a warm machine, and still miss it on a fresh one.

**The problem.** `run-crowd` (2,048 daemons at 4 Mb/s on 32 cores) took 1.34 to 1.44 of the ideal against a limit of 1.3, always in the
first step. We blamed the 4.7 s that a dark link takes to find. **It now keeps the limit on a machine that has run it before, and still
misses it in the first run on a fresh virtual machine.**

| worst step of each run, on an idle VM of 32 cores | first run on the VM | later runs |
|---|---|---|
| with [calmer weights](nine-packets-in-a-bin.md) and a tick of 14 ms | 1.354, 1.358 | 1.236, 1.196 |
| a tick of 20 ms | | 1.221, 1.243 |
| a tick of 28 ms | | 1.324 |
| **a tick of 18 ms** | **1.435** | **1.242, 1.228** |
| and scratch memory touched before the step | 1.355 | 1.292, 1.203, 1.203 |
| and 210 ms more patience with reordering | 1.345 | 1.353 (the VM waited 229 s for its cores) |

The tick of 18 ms is kept because it takes 22 CPU-seconds for each GB instead of 28, and leaves a slower machine more room. It made no
difference that we could measure here. The last two rows were not kept.

## Where the time goes

In the simulator, with 512 hosts and hops of 7 ms, a step takes 1.11 without faults. The dark link adds 0.02, the blackhole 0.05, and
all four faults 0.06 to 0.14. Little of that is the wait for a verdict. With hops of 10 ms, as means of six seeds:

| | first step |
|---|---|
| as it is | 1.236 |
| verdicts after 1.5 times `probe_return`, not 3.3 times | 1.214 |
| an acknowledgement for every four packets | 1.226 |
| small probes at a twenty-fifth of the link | 1.229 |
| a header behind the last packets of every burst, not only after a loss | 1.258 |
| half the allowance for reordering | 1.259 |

A host already leaves a path that has swallowed a packet. But halving-doubling has a new partner in each round, and the blackhole comes
just as the rounds are shortest. There each lost packet, open or grant costs half a second that nothing hides.

## The fresh machine

The first run takes a fifth more CPU time, and sends 1,900 to 6,700 packets again where later runs send 600. The cause seems to be memory that the
VM has never used: after another program had filled 48 GB and freed it, **a first run took 1.237** (one run). We do not know which of the
run's pages matter.

- Its first step touches 8 GB of new memory, and clearing pages was 9% of the profile. But touching them beforehand left 1.355.
- No core was held up for as long as 80 ms, no socket overflowed, and nothing waited for the disk during the steps.
- The needless repeats are not the cause: with more patience they fell to 200, and the step took 1.345. That patience also took
  `run-four-faults` from 1.09 to 1.19.

The kernel's own fresh pages, for sockets and page tables, are the next suspect. Until then, measure the crowd on a machine that has used its memory.

    bench/real_runs.py build/weft scenarios/run-crowd.toml
