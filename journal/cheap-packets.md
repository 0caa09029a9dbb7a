# Cheaper packets: vector tags, and runs for one path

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
| **by how busy the sending thread is** | Chosen: it measures the thing itself. Every 512 packets, runs double above 80% and halve below 50%. |

The core only obeys a length (`Host::set_run_length`). A simulated processor is never busy, so simulated runs stay at one packet.
A run ends when the paths in use change, a repeat never joins one, and a small block is still spread over four paths.
