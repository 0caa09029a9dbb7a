# Losses at the tail of a burst

> **Placing packets.** A header behind the last packet on each path repairs it in one round trip, and not four.

**The problem.** `sim-faint-loss` runs 40 steps of 0.3 ms while two spines lose 0.3% on every cable. Even with all
probes switched off, its worst step took 1.39 to 2.06 times the ideal, against 1.12 on sound links.

A loss shows when a later packet on the same path arrives. The last packet on each path has none, so the sender waits
for its other acknowledgements, waits again, asks, and repeats: four round trips, or 13% of such a step. Each step has
about three of these.

| option | worst step, over 6 to 8 seeds, without probes |
|---|---|
| Back questions off from the first of them, and not from the last news | 1.28 to 1.44 |
| and ask a round trip after the last packet left, whatever is heard meanwhile | 1.31 to 1.53; removed |
| and, in place of that, a header (a *chaser*) behind the last packet on each path | 1.19 to 1.51, median 1.28 |
| Take the two spines out of use | 1.32 to 1.44, for the lost capacity |

The first row mends a plain mistake. A sender that had long been waiting for its turn, and lost the grant, waited as
long again.

The outliers that remained were gone once control packets kept off gray links. With probes, the file now takes 1.23 to
1.32 on most seeds, the first step being the worst, and about one seed in four is over 1.3.

Chasers are sent only for 256 round trips after a loss, since on processes every packet costs CPU time. At first only
faults started that clock. Drops need it as much: rough buckets on 8 paths went from 1.22 to 1.19.

**Two more stragglers** turned up on the way. Replayed acknowledgements counted as news, and put off the question about a
lost tail. And packets that arrived beyond a gap did not count as progress, so the one sender of an incast that had lost
its first window asked ever more rarely. It finished alone, 1.5 ms late, on one seed in three (1.24 against 1.10). We
had been sweeping gains against that.
