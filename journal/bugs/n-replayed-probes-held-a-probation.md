# Replayed probes kept a healed link out of use

> **Bugs of 9d21989: health and steering.** Replays passed for a growing queue, so a healed link stayed out of use.

**The problem.** With the new schedules, seed 9228 broke "healing". A probation by full-size probes, which should take 1,100 round trips, had not ended after 2,400: its probes paused for up to 360 round trips at a time.
The first guess, a lost wake-up, was wrong. The codec lets copies of a host's own probes through, so that the rate meter can count them. `LastPathGuard` took replays of rising age for a growing queue, and each then held the cable's probes for up to 128 ms.

**The mend.** The guard notes which probes of each series have returned, and ignores copies. Keeping only the highest number would be cheaper, but a series takes several loops, so its quick probes pass the very ones that crawl.

**The cost.** A look-up for each probe that returns, and up to 1,024 gaps for each of 64 series. The replay of a probe that was lost still counts once. By reading, `ReturnMeter` counts copies too, but one timely probe ends its run.

## What that uncovered

Seed 47329 then broke *healing*. A dead spine got both directions of a cable failed, and one of them went on corrupting 30%, so only detours could clear the other. That takes 1,700 returns.
Lost probes of the cable's own loop were replayed 30 to 210 round trips late, which looks just like a link that holds packets back. Each restarted every count, and slowed the probes.

While one direction has relapsed and the other's detours return on time, such a probe can only have been late in the first, which is out of use anyway. It is now ignored,
and the link is back after 227 round trips, where it was still out after 3,000. The price, by reading: a link that really delays packets learns to wait only once its reverse is cleared.
