# Overload: three causes

> **The two drivers.** No sender can learn of a crowded link in time, so the first tell the rest. Unused windows made last hops creep.

We printed each bin of every long overload: foreign traffic, data, probes, acknowledgements and the number of senders. We had hoped for one law, and found three causes.

## A window that is not in use

`sim-planes-faults` stood at its limit of 2.0 ms. In a shrunk copy every long overload was on a last hop of a host that had lost a port, with some 20 senders, at 102 to 104%.
Each sender had a few packets in flight, but a cut began from two round trips of the whole link, some 140. It now begins from the sender's share of that.
On 32 hosts the overload went from 1.3 ms to 0.8, and the step from 1.142 to 1.107. The whole scenario was not run again.

## A hold that ends too soon

The case is `Performance.SendersThatAreOutOfStepStillEmptyAStandingQueue`, on 8 to 12 seeds.

| | overload, ms: mean, worst | step |
|---|---|---|
| before | 1.97, 4.1 | 1.088 |
| a hold ends when the mean delay is gone, not the least | 1.77, 2.7 | 1.087 |
| the same, and it begins sooner | 2.02, 2.8 | 1.082 |
| every hold is deeper | 1.38, 1.8 | 1.109 |
| it deepens at 1.3 ms | 1.42, 1.5 | 1.118 |
| **it deepens at 1.5 ms** | 1.52, 1.7 | 1.088 |

## Senders that cannot learn in time

One new sender overloads a link that foreign traffic fills to 95% by only 5%, and sound links with such buffers drop 2%. It needs some 200 us to tell the two apart, and halving-doubling brings a new sender every 50.
The case is `Performance.TheFirstSendersToLeaveALinkThatOverflowsTellTheOthers`, on 6 to 8 seeds. The last column is the worst step of `Performance.ChanceDropsOnASoundFabricDoNotSlowLaterSteps`.

| | overload, ms: mean, worst | sound fabric |
|---|---|---|
| before | 2.7, 3.8 | |
| suspend any path whose drops and queue stand out | 3.5, 4.2 | |
| drops buy no probes | 2.8, 5.5 | |
| harder cuts of the windows | 2.4 to 2.7, 3.2 or more | |
| weights fall with each drop, in place of caps | 6.5, 8.2 | |
| caps that fall at a single drop | 1.4, 2.2 | 1.88 |
| **the first senders tell the rest, and drops buy few probes** | 1.2, 2.0 | 1.26 |

So to weight paths by what they deliver did worse than the caps that it would replace. The news is a healthy state with a loss, which each host acts on once: its caps then rise as ever.
Behind a deep buffer the news alone left 2.1 ms on one seed of four. There a shunned path that still overflows is also suspended: 1.16 on average over ten seeds, and 1.8 at worst.

## What these did to `sim-herd`

It went from 1.087 to 1.147. Each row adds to the one above.

| | step |
|---|---|
| a link whose queue is longer than a buffer is slow, and is not announced (1.174 to 1.079 on 12 leaves) | 1.176 |
| a hold deepens only where windows keep queues of over 40 us | 1.112 |
| a suspended path's cap is not cut, but for shallow buffers, where that brought back an overload of 2.7 ms | 1.118 |
| a hold gives up only what would empty its queue in 150 us, and at least 6% | 1.091 |

Two flows of 2,048 had held alone, while the others took the room. In `SlowCable.GetsItsWorkBackOnceItHasHealed` a flow with 7% of its link fell 100 us behind, so those under a tenth now only pause.

## Not done

`sim-crawling-links` has gone from 1.09 to between 1.17 and 1.22. That is not traced. The eight detours before both directions are too slow are the first suspect.

[The margin of a tenth](bugs/t9-overload-on-processes.md) at 0.55 to 2 Gb/s stays, with its price of 0.07. A receiver could instead lower the share in its acknowledgements while it probes. To judge that takes dozens of runs on a quiet machine.
