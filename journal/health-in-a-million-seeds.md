# Link health in a million seeds

> **Proof.** Twenty-one seeds in which a sound link was blamed, a healed one stayed out or news came late: nine causes mended, and one left.

**The problem.** Of a million fresh seeds of [the soak](../docs/soak.md), from 900,000,001, 20 broke a promise about links: 11 blamed
a sound link, 7 left a healed one out, and 2 sent data over one that had failed. Seed 420029030 blamed a sound link too.
[The protocol](../docs/protocol.md) explains the loops that probes take: the cable's own, the control, and the detours.

## The causes

Seeds are given without their leading 900. Each mend but the last has a test in `tests/unit/health/` that fails without the mends.

| symptom, and seeds | mechanism | mend |
|---|---|---|
| blame: 552990, 865082, 866457, 429079 | With one direction failed, only detours can judge the other. They are put in order once, and the first few may be enough. Since then, links on those had failed. | They must include four that are still believed to work. |
| blame: 967720, 435301, 496103 | One direction crawled, and the other's detours lost or reordered every train. It was given the cable's rate. | It gets no verdict if the first explains the cable's rate. |
| blame: 420029030, 843441 | A short fault of the prober's own cable took a window of probes on their way home. Their controls, whose loop is shorter, were back already. | If probes have been late or the control has lost, a probe sent after the evidence was complete must be lost too. |
| blame: 769601 | The reverse of a link that was too slow was judged by detours, which all lost elsewhere, while the cable's own loop lost nothing. | A slow link does not lose, so the cable's own loop still tells. |
| blame: 317898 | A leaf had one cable left, and so no sound detour. Eight probes vanished on it with no fault there, probably from a priority queue full of path checks. Lost data had lowered the proof from 20 to 8. | It does so only if a detour is believed to work. |
| blame: 049115; healing: 291509, 591023 | A long outage of the prober's own cable left every detour marked as lost, and a thousand probes owed to each cable, which starved a probation. | Counts and debts end when the control comes back after eight losses in a row. |
| healing: 161274, 459835 | On a link that delays some packets, each host's first probation ended for probes that were only late, and the host then waited for all the others' turns. | The late probe resumes the probation. |
| healing: 631031, 039383, 153274 | Detours that lost elsewhere kept the sound direction suspect, and the search took up to two thirds of the probation's probes. | The search rests once the probation has 32 probes back in a row. |
| reaction: 984148 | A restarted host with no path set could not send its challenges, but counted them, and so waited 12 round trips before the first that could leave. | The pauses end with the first path set (`freshness_test`). |

Two of these undo a simplification. A restart after an outage had been removed because 24,000 seeds did not miss it, and late probes
[once did resume a probation](soak-on-plain-switches.md). A mechanism that matters in three seeds of a million does not show in such a
sample, so each now has a test of its own.

Seed 930060397, found later, is like 900769601. While a wrong MTU was being confirmed, small probes that were lost on detours failed the other
direction, though the cable's own loop had lost none of that size. That loop now clears it.

Seed 17166 failed once verdicts went by four spines, which changes what every later draw meets. With one direction dead, a passing fault had left one of the other's two detours set aside
as lost. Three hundred round trips later, a loss of 0.5% elsewhere took a probe on the second, and the two together made a verdict. Where detours alone can tell, 256 returns in a row now outdate those losses, and every detour must lose again.
Our first mend (`e3ef784`) put the detours back in use at that point. Dead ones then kept spoiling a probation, so [a healed link stayed out](black-box-audit.md#after-verdicts-by-four-spines-and-detours-that-are-taken-back), which 80,000 seeds did not show. The second changes no choice of probes.
An age limit on those marks was the other option, but a loss of 2% in full packets can need hundreds of round trips to touch every detour. Only that seed tests the mend, and a unit test the probation.

## What we chose against

- **Always taking 16 detours** when they alone can tell. At a loss of 2% that is 800 full-size probes and not 200, for a verdict that
  is already the slowest. A detour that is known to be dead loses its first probe, so passing over those costs next to nothing.
- **Always asking for a loss after the evidence is complete.** A link that loses in bursts would then need a second burst.

## What is left

- **900294156 still breaks *reaction*.** Both hosts of a leaf restart at the same instant, with wrong clocks, while two of the
  three links into the leaf are dead and one of those is not yet labelled. The challenges to them are lost, so after ten round trips
  they carry on without the news, as designed. The checker expects each to have learnt it from its neighbour, which knew nothing
  either. We left the checker as it is.
- **900153274 passes with little to spare.** On a link of 4 Mb/s, 1,700 full-size probes share the budget with the probations of a dead spine, and
  take over 2,000 of the 3,000 round trips that the soak allows.
- **Control packets can fill a priority queue,** where four hosts share one uplink with a buffer of 16 KB. Probes are then lost on a sound cable. That is the likely cause of 900317898,
  and of 900016124, which blamed one at `f3b6691`. Both pass now, since the verdict needs more proof, but a longer overflow would still give it. The cure is to bound what hosts send in that class.
- **The million has not been run again.** A mend changes the course of the seeds that it touches, so that these now pass shows less than the
  unit tests do, and other seeds may fail in their place. Seeds 1 to 8,000 passed with the mends, and so did 16,000 fresh ones from 910,000,001.
  Of the 256 drawn worlds, 253 kept every limit, against 252 before, and `sim-faint-loss` stayed at 1.238.
