# Cheaper packets: vector tags, and runs for one path

> **The two drivers.** Vector tags, and runs of packets for one path while the processor is the limit.

**The problem.** Through unshaped kernel switches an all-reduce took 2.5 times Gloo's time with 8 spines, and 4 to 5 times with 32.
The kernel charges for each message and hardly for each byte. A message can hold 15 packets, but only if they share a path, and a
batch of 60 that is spread over 32 paths makes messages of two. Tags were the largest cost outside the kernel.

**Tags.** OpenSSL 3.0 multiplies one block at a time. Intel's ipsec-mb, which is in Debian, takes four on processors with AVX-512:
235 ns for a full packet where OpenSSL took 776 (commit 75b5caf). The library is optional, other processors use OpenSSL, and a test
compares the two at every length.

**Runs.** A stream can send several packets in a row by one path, but such bursts hurt a full fabric: with runs of 15, a simulated
ring of 64 MiB on 256 hosts goes from 1.085 to 1.585 times its ideal. So something must decide when they are worth having.

| option | verdict |
|---|---|
| by the link's rate | A fast link with a fast processor, or a small job on it, would pay for nothing. |
| whenever the host's own link is not full | Failed links and incasts leave it idle too, and that is just when the fabric is full. |
| **by how busy the sending thread is** | Chosen: it measures the thing itself. Every 512 packets, runs double above 80% and halve if this period and the last were both below 50%. |

The core only obeys a length (`Host::set_run_length`). A simulated processor is never busy, so simulated runs stay at one packet.
A run ends when the paths in use change, a repeat never joins one, and a small block is still spread over four paths.

## Runs on slow links

`run-kernel-four-faults` missed its limit of 1.3, always in its first step, the only one in which every link is full. Its 64 hosts and their kernel switches used 26 of 32 cores,
so hosts woke late and their links ran dry. Most of that work is done in the shapers' timers, so no daemon's thread is busy, and the rule above never starts a run.
The plan therefore sets the length (`run_length` in the cluster file) from the packets a second that each core must carry. Each row is one run, and each group of rows one VM of 32 cores.

| packets in a run | other change | worst step | CPU-s/GB |
|---|---|---|---|
| 1 | | 1.34, 1.35 | 16.7, 16.4 |
| 1 | a tick of 0.3 ms | 1.47 | 18.1 |
| 1 | a tick of 1.5 ms | 1.30 | 14.6 |
| | | | |
| 2 | | 1.30 | 14.5 |
| 3 | | 1.25, 1.24 | 13.8, 13.2 |
| 6 | | 1.26 | 11.8 |
| | | | |
| **4** | | **1.19** | 11.1 |
| 4 | a longer queue in the host's kernel | 1.14 | 10.8 |
| 4 | a tick of 1.5 ms | 1.13 | 7.6 |

Four is what TCP gets on the same switches. The last two rows are quicker, but data then went on to a failed link for 7.9 and 5.6 ms after its verdict, against 1.9.
Runs have a price too: a link that loses 2% was found after 1.1 to 2.6 s, against 0.4 to 0.8 s in the first group, though failure detection also changed in between.
