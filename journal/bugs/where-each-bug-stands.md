# Where each bug stands, at 0.4.0

> **Bugs of 9d21989: the whole.** Which are mended, and of the rest whether a mend was tried.

[The journal's index](README.md) has each bug's entry, and [the README](../../docs/limits.md) says how those that are open show.

## The 90 of `9d21989`

**Mended, 75:** W1 to W19; H1 to H11 and H13 to H20; S1 to S5, S7 and S10 to S12; F1, F2, F4 to F15, F17 to F20, F22 and F23; T1 to T3, T5, T9, T12, T14 and T16.

Fifteen are open, wholly or in part:

| | what is mended | what is left | that part was |
|---|---|---|---|
| [H12](h12-nccl-and-a-peer-that-is-gone.md) | the reported cases | departures that a host has forgotten | argued impossible with bounded memory; no code was tried |
| [S6](s6-tenant-hangs-the-disk.md) | the reported case | a folder's lock, held through FUSE | argued impossible without privilege |
| [S8](s8-tenants-share-of-the-disk.md) | the reported case | one more share for each restart | tried outside the daemon, where the idea fell short |
| [S9](s9-memory-charged-to-the-daemon.md) | both reported cases, and restarts | no bound where `userfaultfd` is forbidden | not reached |
| [F3](f3-waiting-for-room.md) | the reported cases | a tenant's schedules that never advance | tried twice, and narrowed |
| [F16](f16-probes-fill-the-last-path.md) | the reported case | a last path at 2% beside a wrong MTU, one seed in 200 | tried, and narrowed |
| [F21](f21-known-soak-seeds.md) | most seeds | 22 of 200,000 fresh ones | tried and failed for three; one is argued impossible; the rest not reached |
| [T4](t4-the-second-direction.md) | the reported case, and most bursts | a second direction that has lost little | tried three times, and narrowed |
| [T6](../queues-that-creep.md) | most seeds | one seed in 20 of the worst case | tried, and narrowed |
| [T7](t7-a-link-that-foreign-traffic-fills.md) | long overloads | 2 to 4 ms behind shallow buffers | tried and failed |
| [T8](t8-probes-and-the-slowest-host.md) | nothing | all | tried and failed: the mend doubled the worlds that miss |
| [T10](t10-many-hosts-on-one-machine.md) | nothing | all | the 5 ms is impossible at 4 Mb/s; the 1.3 was not reached |
| [T11](t11-simulated-steps-over-the-limit.md) | nothing | all | not reached |
| [T13](t13-a-woken-host-missed-the-news.md) | a host that wakes | a host whose cable returns | not tried |
| [T15](t15-mild-loss-both-ways.md) | mild loss both ways, and most seeds behind a slow link | repeats, short packets, a slow reverse, one seed in 24 behind a slow link | not reached |

## Found since

About seventy have an entry that is marked **N**, and are mended, as are W31, W33, W34, W36, H21, H50, F24, F26 and F35. Some of those entries name a remainder, which the README lists after its tables. These are open:

| | what is left | it was |
|---|---|---|
| [W20](../w20-no-cabling-without-every-host.md) | rival cablings after everything was restored from a backup | mended in 0.4.0; if every holder is away, the rival is reported when one returns |
| [W30](../w30-sums-and-averages.md) | a float32 sum by `ring` is rounded at every host | mended by [guard bits](../guard-bits.md) |
| [W32](../w32-the-digest-is-taken-in-the-call.md) | a send that 0.3 began trusts its source's stamps | left, since refusing it would lose every send that is under way at the upgrade |
| [W35](../w35-a-fabric-claims-its-disks.md) | a fabric without an `id` takes records that name none | mended in 0.4.0, by `weft adopt` |
| W38 | a PyTorch call reads stale output of an asynchronous one | [mended](../one-queue-for-each-group.md) |
| W39 | PyTorch's `DETAIL` mode compares no shapes | not tried |
| [H51](../w32-the-digest-is-taken-in-the-call.md) | a process that can start no thread reads its source with no timeout | left, since it could otherwise not send at all |
| [F25](n-a-long-gather.md) | a gather behind a broadcast with a longer timeout | tried, and narrowed |
| [F27](f27-a-tenants-ranks-run-out-of-requests.md) | about 15 busy PyTorch ranks of a tenant on one host | tried, and narrowed |
| [T18](t18-verdicts-among-many-faults.md) | verdicts among many lasting faults | tried and failed: the mend broke another seed |
