# The manual of 0.5, and its packages

> **Proof.** The manual went from 41,000 words to under 30,000, which a test now holds. Following it from a fresh clone found that the bundle could not simulate.

**The problem.** [The last cut](a-shorter-manual.md) left 28,000 words. Two releases later there were 41,200, because each mend added its special case to a page, and nothing counted.
`test_the_manual_stays_short` now does. The pages' earlier text is at `0182ec2c`.

| what was cut | words | where it is |
|---|---|---|
| the layouts of control packets, and a column that said "the tag" twelve times | 1,400 | their encoders, which the page links. Data, opens and acknowledgements stay, since tests are written from them |
| figures that no user decides by: floors, rooflines, the protocol alone, more hosts, processor time for many peers | 1,500 | the journal's entries, with their commits |
| each known issue's rarer cases, and the names of its tests | 1,150 | the entry and the test that it links |
| the protocol's constants and rarest cases | 1,100 | the code's comments |
| what `weft.h` says of calls, accessors and files, and what the Python page repeated of the C one | 2,200 | `weft.h` |
| the rest: exit statuses and options, examples that were there twice, rare cases, and old releases' behaviour | 4,800 | `--help`, the errors' own advice, and the journal |

We considered moving the protocol and the wire format out of `docs/`, which would have met the number and shortened nothing. A second reading put back a dozen limits that the first cut had lost, such as the budget for probes and what `sys.exit()` waits for.

**The changelog** listed 0.5's mends in the order in which they were made, and its upgrade steps came last. Comparing it with the code found one step that was untrue: the daemon did not refuse the library of 0.4.1, until their protocol became version 8.
Four were missing: helpers run outside a daemon's `taskset`, a metric leaves out small operations, the dissector has changed, and sums may differ in their last bits. That last is a precaution. We did not compare bits with 0.4.1.

## From a fresh clone

| what | result |
|---|---|
| the README's fabric, and its training on 16 ranks, with Debian's Python and pip | work as written |
| the Debian package (unpacked), the bundle, and a wheel from a git URL, outside the checkout | each runs `weft run` and `weft bench allreduce`, on switch processes, on plain IP and with `--shared` |
| the package's 28 documents | 228 links, none dead |
| `weft sim`, `compare` and `soak` from the bundle | **failed,** as in 0.4.1 |
| an edit to `sender.h`, then `./dev unit transport`, on eight idle cores | 20.5, 18.1 and 16.5 s, at `0182ec2c`; the aim was a minute |
| [the code for old programs](no-code-for-old-programs.md) | is gone; what is left reads stored data, or names an old node that it refuses |

The simulators start themselves again to get a larger heap. A bundle runs its programs through its own loader, so `/proc/self/exe` was the loader, and `argv` no longer named the program. They now repeat the kernel's copy of the command line.
No test had run them from a bundle; `test_a_bundle_simulates` does.

## `pip install` misses its aim

**A clean wheel takes 1,843 core-seconds at `4276d421`, and 3,876 at `44f8f1da`. That is 0.48, and the aim was a third.** Each was built once, in turn, on an idle VM of 32 cores with ccache off. The wall times were 89 and 139 s.
On a busy machine, `pip install . torch` took 1,591 at `0182ec2c`. We trusted [an earlier 1,070](ci-from-a-cache.md), guessed that the load explained the difference, and compared like with like only when the code could no longer change. The sources have grown by over a tenth since that figure, and the rest is not explained.

The wheel compiles about 140 objects, since its `weft` command holds the daemon, the controller and the whole lab. None of these was tried: larger batches, a wheel without the soak, and less optimisation for cold code.
`src/client/api/` is compiled twice, nine files each time. One attempt to link the layer's objects into the library failed in CMake, and was dropped.

## The figures, measured again

[Performance](../docs/performance.md) has them. Simulated ones ran once, and the others three times. These were not measured again:

| figure | what became of it |
|---|---|
| the first study of the findings, and its two pictures, which take over 11 core-hours | stay, and name `794c509` |
| 16,384 simulated hosts | stays, and names `a8bc07be` |
| drawn worlds under `ecmp`, `spray` and `flowlet`, for which the time ran out | removed |
| the controller with 16,384 stand-ins, which ran out of the 20,000 descriptors allowed | removed; [its entry](n-the-control-planes-limits.md) has earlier ones |
| `sim-planes-faults`, `sim-slow-cables`, DDP's recovery, the protocol alone, many peers, the accounts' cost, and runs on 128 and 321 VMs | removed |
| the known issues' times for a dying leaf and for a drain | removed; the issues stay |

With 2,048 stand-ins (`./dev control 64x32x32:long`), the first plan took 0.3 s, a drain 1.0 s and a status 0.3 s. **All three runs then failed the check "a dead plane is 0 events".** The status named the plane as one problem, but its events did not have it.
CI's case, `33x8x64:long` with 20 failed cables in place of 200, passes. The cause was not traced.
