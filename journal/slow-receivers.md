# Receivers that are slower than their links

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

**The price.** Notices and probes wait behind data, so a slow receiver hears of a failed link later by up to half its ring, and its verdicts wait ten times that.
A queue of their own for the priority class would end that.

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

**The test** is `tests/open_bugs/slow_reader_hears_late.py`, which is expected to fail.
