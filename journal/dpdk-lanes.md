# Where DPDK's lanes spend their time

> **The two drivers.** Where the time of eight lanes goes, what bounds them, and a receive queue for news.

**The problem.** Eight lanes moved only 2.8 times what one did, and [memory was a guess](dpdk.md#speed). The commit "Time the parts of DPDK's lanes, with variants" has stopwatches in each lane and in the plane's process, and every variant below.
Two hosts sum 256 MiB. Figures are ms, on a VM of AMD cores whose speed halved during the series: the roofline on eight cores took 16, 28 and 26. So compare within a column.

| eight lanes | step, in three runs | the median lane in the first: checking tags, writing, sending, the rest, idle | the plane there: switching, handing over |
|---|---|---|---|
| before | 40, 54, 50 | 5.0, 11.8, 9.1, 2.6, 6.0 | 15.6, 17.1 |
| lanes and plane poll for 1 ms, as in all rows below | 39, 49, 53 | 6.9, 10.5, 9.9, 2.6, 6.9 | 22.1, 7.3 |
| two planes | 37, 56, 60 | 6.2, 10.0, 10.4, 2.5, 4.0 | 8.3, 3.0 |
| four planes | 41, 60, 58 | 5.5, 11.5, 9.6, 2.6, 10.5 | 5.6, 2.2 |
| tensors in huge pages | 28, 46, 51 | 5.7, 6.8, 8.2, 2.4, 1.0 | 16.4, 5.1 |
| and a window of 100 frames, not 512 | 33, 44, 41 | 5.7, 6.7, 7.7, 2.4, 1.1 | 16.2, 3.0 |

## What bounds it

- **100 Gb/s is 21.5 ms, and a lane's three loops over the bytes alone take 26 to 34.** No change to the protocol or the plane can reach it there. With huge pages they take 21 to 31.
- Those loops take 96 ms on one lane and 207 over eight, so each core is half as fast when all 16 run. The roofline's are too: 65 against 125. A VM does not show whether they share memory or physical cores.
- The plane's process is the second bound: it was busy for 32 to 34 ms of each step. More planes lift that and gain nothing, because of the first.
- One lane's 108 ms are 27 in tags, 27 in writing, 43 in sending, 9 in the rest and 2 idle. Half of Gloo's time is 74 to 129, and the roofline, which sends nothing, took 65.
- On a crowded Intel VM with AVX-512, in one run each, eight lanes took 46 (3.5, 5.9, 8.6, 2.0 and 10.2 idle), and 35 with polling, against a roofline of 20. One lane took 133 against 66. There the plane was busy for 14.

## What was kept

| | gain alone | kept |
|---|---|---|
| polling across a stream's gaps | handing over takes 7 to 8 ms, not 12 to 17, since the plane wakes nobody | for lanes on fast links, after a full batch |
| a window of 100 frames | handing over takes 3 to 4 ms, not 5 to 8; the step is within noise | as 128, on fast links |
| tensors in huge pages, by `MADV_COLLAPSE` | writing takes 14 to 35% less on eight lanes; one lane's step 7 to 13% less | [later](huge-pages.md), and it then gained less |
| streaming stores into frames; `prefetchw` on sending or on receipt; no or nearer prefetch; writing after each tag | none, or a loss | no |

With both, `./dev datapath --nics dpdk` on the Intel VM, at a load of 28, gave 0.52 (0.52 to 0.56) of Gloo's time on one core, and on eight 33 ms, 65 Gb/s and 37% of the roofline.

## News behind data

Each lane now has a receive queue for each class, and a second flow steers DSCP 48 to it. Each read takes 32 frames of data and then the priority class, and merges them by their stamps.
The priority class simply first would hide the data's wait from `ReceiveQueue`, which looks at a batch's first packet. Data simply first would overtake its stream's open.

**That did not mend the outside check's `reaction`,** whose hosts are far faster than their links of 200 Mb/s. At a load of 50 on 32 cores, the worst delays of five seeds were 3.0, 3.3, **5.4**, 4.0 and 3.9 ms, and 4.5, 4.1, 2.3, 2.6 and 4.4 before.
By arithmetic, a packet takes 0.36 ms there, the send queue holds 1.4 ms, and news waits for up to one packet at each of four hops. That leaves about 2 ms for waiting for cores.
`tests/open_bugs/dpdk_reacts_late_when_starved.py` has the case, but showed nothing in two runs (2.9 and 3.6 ms): busy loops alone are not enough.

## A shorter queue

On slow links a lane that polls now queues only as many packets as take 0.5 ms, and at least one. At 200 Mb/s that is one in place of four. Four runs of `reaction` each, in turns, at a load of 80 to 110 on 32 cores:

| packets | each run's worst delay, in ms | the median of the delays that were measured | steps over their ideal, in three other runs |
|---|---|---|---|
| 4 | 7.0, 9.6, 5.1, 5.1 | 3.1 | 1.05 to 1.16 |
| 1 | 1.5, 1.7, 22.5, 3.3 | 1.3 | 1.04 to 1.13 |

No cost showed. The test is `PolledLink.*`. **The bug stays open** for the one delay of 22.5 ms, which was not traced and is far longer than either queue.
