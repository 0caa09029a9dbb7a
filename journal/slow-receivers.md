# Receivers that are slower than their links

> **The two drivers.** Flow control for a host that is slower than its link.

**The problem.** Delays are measured on arrival, so no window sees the queue in a socket or ring. Round trips do include it, and windows grow with those.
Seven real daemons that each sent one 32 MiB, over unshaped links of a nominal 400 Gb/s, overflowed its socket 11,924 times. They now do so never (`tests/system/test_slow_receiver.py`).

Each step below was tried on 16 simulated hosts that take 1.4 us over a packet, with rings of 2,048.

| step | what was still wrong |
|---|---|
| A window in each acknowledgement, and probes that allow for the host's own wait | An incast never ended. Senders took the wait for silence, and their opens and path checks filled the ring. |
| The acknowledgement also says the wait. The model charges for sending control packets, and less for receiving them | An all-to-all sent 31,000 of 262,000 packets again. |
| The room is always divided, and not only once the queue has been long | 29 in the all-to-all, whose streams all open before any data arrives. But an incast lost 527 at the last switch. |
| The window starts small, and grows by one for each packet read | Hardly any drops, but 7,000 probes for 61,000 packets. |
| A silence of under 1 ms from such a receiver is not reported | Probes are under 5% of the packets. |
| What is on the wire is added to the room | Nothing known. Without it a stream at 1 Gb/s began with 64 packets, far less than its round trip holds. |

Not chosen: counting the wait as a path's delay. A daemon that sleeps through a tick would then look like a standing queue.

The soak found two mistakes. A gap between two batches was taken for a stall and set the wait to zero, so a very slow host blamed its own cable; now each gap may add one stall's worth.
And roll calls, which feed a starved stream, were spaced by the longer patience, beyond a short timeout.

**The price.** Notices and probes wait behind data, so a slow receiver heard of a failed link later by up to half its ring, and its verdicts waited ten times that. That is [mended](#a-room-that-is-measured-in-time).

## A queue for news

That was tried in the simulator, with a second ring for each port, and not kept. Hosts took 10 us over a packet at 25 Gb/s, in all-to-alls on three seeds.

| | one ring | the priority class in its own |
|---|---|---|
| data leaves a lossy link after an idle host's verdict | 4.9 to 6.3 ms | 0.2 ms at most |
| a busy host finds a blackhole | 89 to 100 ms | 4.5 to 7.3 ms |
| the first case's step, over its ideal | 10 to 11 | 34 to 44 |
| its packets sent again | under 80 | 126,000 to 205,000 |

The probable cause is that a sender takes data for lost once a later open has been answered, which now overtakes it in the receiver.
Seeds 1390 of `--planes`, and 6201000864, 1361 and 1109 of `--combined`, all have slow readers, and all still failed.

With only notices in the second ring, data left within 0.2 ms and steps took no longer than before. A busy host still needed 88 to 97 ms for its own verdict, and 81 to 87 with probes and loss reports in that ring too.
So notices are what needs a queue. That was not kept either, since the simulator must not do what no driver does: each needs a second socket or ring, and the kernel or adapter must sort by the packet's kind.

## A room that is measured in time

A queue longer than the lane needs to stay busy gains nothing. So the room that `ReceiveQueue` shares out is now no more than the lane reads in 1.5 ms, or in two round trips if those are longer.
It takes its pace only over the times in which packets were waiting. That is in the core, so it holds for every driver, with no second socket and no change of format.

| hosts that take 10 us over a packet at 25 Gb/s | before | after |
|---|---|---|
| data leaves a lossy link after its verdict, in all-to-alls on 24 seeds | 4.8 to 8.9 ms | 0.4 to 1.1 ms |
| the same in 20 all-to-alls, permutations and rings | 3.0 to 13.2 ms | 1.6 ms at most |
| those verdicts come after | 21 to 356 ms | 14 to 53 ms |
| a busy host finds a blackhole, on 3 seeds | 66 to 72 ms | 28 to 31 ms |
| steps on a sound fabric, over their ideal | 8.5 to 8.7 | 8.7 to 8.8 |
| steps of those 20 runs | 10.0 to 15.8 | 10.0 to 18.1 |

**The cost** is in the last two rows. Hosts that take 1.5 us are as fast as before.
A starved receiver pays more, as an outside test of planes found. With a daemon that is stopped for 4 ms at a time and hardly runs between, 40 MB take 1.7 to 5.7 s, against 0.6 to 0.9 s before. Sums of 4 MB on six hosts take up to 1.9 s, against 0.65.
By reading, `measure_pace` counts each stall as time spent reading, so the room shrinks. The speed returns at once, and beside one to three spinning processes there is no clear difference.

**What failed.** The first form wanted 3 ms without an empty queue, and forgot the pace after 12 ms. Each lull then opened the whole ring again, so data stayed for 8.4 ms and a sound ring took 12.3.
To ask for fewer acknowledgements from a sender that this window holds gained nothing.

**The test** is `LinkTrouble.HostsThatReadSlowlyLeaveAFailedLinkWithin5Ms`.
