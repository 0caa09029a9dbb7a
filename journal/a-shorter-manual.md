# A shorter manual

> **Proof.** The manual lost two fifths of its words by dropping topics, not by compressing sentences.

**The problem.** At `01ac75d3` the README, the changelog and `docs/` had 49,600 words on 30 pages. Earlier cuts had shortened sentences and kept every topic, so a
newcomer met private terms and bare constants. The protocol's page alone had 6,500 words, most of which restated the code. Some had gone stale: the wire format said that hosts use only plane 0.

**The options.** Compressing further would have kept every fact, and made the riddles worse. Merging all into a few long pages would have broken the links in the journal, the tests and the
error messages, and saved few words. We kept one page for each task, and cut whole topics.

| what was cut | where it is |
|---|---|
| constants and rare cases of the protocol, collectives and controller | [protocol-in-detail](protocol-in-detail.md), [collectives-in-detail](collectives-in-detail.md), [control-in-detail](control-in-detail.md) |
| single functions and options | `weft.h` and `--help` |
| lists of source files and of tests | the tree, and `tests/promises/list.md` |
| mended bugs in the changelog | this journal |
| the pages on lanes, slow cables, running, the simulator, and the glossary | sections of `clusters.md`, `collectives.md`, `scenarios.md` and `architecture.md` |

That left about 28,000 words. The cost is that a maintainer must read the code for the present constants.

**Figures that the pages had,** none measured again for this entry:

- On 32 cores, seven hosts finished a small step 14 to 25 ms after the eighth's process was killed (`bench/killed_rank.py`).
- In `run-survivors`, with 32 hosts and a timeout of 0.5 s, a step took 0.56 s, and one that lost a silent host 1.71 s.
- On simulated links of 25 Gb/s, a 2% loss that spares small packets took about 5 ms to find, and in hard cases over 20.
- On 16 hosts with 128 MiB, the step in which a cable fell to half rate had a slowdown of 1.2 on one lane, 1.3 on three and 1.6 on eight.
- The simulator took 136 to 194 s and 1.8 GB for `sim-full-size`, on 32 cores.
