# Fewer passes over the bytes

> **The two drivers.** A fair benchmark, our own GMAC loop, sums in one pass, streaming stores and jumbo packets.

**The problem.** On one core, 25 MiB took 30 ms between two hosts, where Gloo took 20. Most of a profile was waiting for memory. [The manual](../docs/performance.md) has the final figures.
"AMD" below is a quiet VM without AVX-512, and "Intel" a crowded one with it.

## A fair benchmark

`./dev peers` pinned nothing, so a Gloo used two cores and a lane one. `./dev datapath` gives all the same cores and the same loop.

With both of its threads on one core, Gloo took 4 ms for 8 bytes, and Weft seemed 30 times as fast. They spin on each other. `SCHED_BATCH` did not help, and a real-time caller hung.
So Gloo gets a core for each thread in the small rows, and takes 0.11 ms on Intel.

On AMD, times fall in two groups: the floor takes 13 or 18 ms, and Weft 16.5 or 22. We guess that the two hosts share a cache in one and not in the other.
So a median can put Weft below the floor, and three runs cannot settle a row that is near its limit.

## What each change gives

AMD, two hosts, one core, 25 MiB, in ms. Each row switches one thing against the final code, in three runs.

| | runs | kept |
|---|---|---|
| as shipped (nine runs) | median 17.1; seven from 16.4 to 18.1, and 21.9 and 23.1 | |
| OpenSSL's GMAC, with the prefetch before it | 22.5, 21.9, 22.3 | our own loop |
| no prefetch in the tag's loop | 17.0, 17.6, 17.8 | the prefetch: within noise here, and 7% in a trial on Intel |
| no streaming stores | 17.9, 26.2, 19.3 | streaming, for outputs over 2 MiB |
| streaming only for copies, so that sums stay cached to be sent on | 17.3, 18.1, 17.2 | no |
| payloads of 4,096 bytes | 21.9, 18.8, 19.3 | 8,896 |
| reading 4 messages at once, not 32 | 16.6, 17.1, 16.2 | no: within noise |
| polls of 28 packets; of 14 | 17.8, 18.9, 17.5; 20.4, 21.7, 19.9 | no |
| one exchange in place of a ring of two | 19.5, 23.3, 19.6 | no |
| an acknowledgement for 32 packets, not 8 | 17.5, 17.9, 17.3 | no |
| polling throughout | 25.0, 18.2, 18.0 | no |

What is left, on Intel: tags 19%, the kernel's switches 18%, its copy out 12%, its zeroing and filling of buffers 17%, sums and copies 13%.
A spliced send ring would save part of the 17%, but a slot would have to wait for the kernel. It was not built.

**The tag.** One template serves vectors of 128, 256 and 512 bits, and ipsec-mb has gone. For 8,896 cached bytes on Intel they take 724, 452 and 293 ns, and OpenSSL 800.
No write is fused into it, since a batch is checked whole before any of it is written. A NIC that copies on sending can add its copy beside the prefetch, in `ClmulGmac::advance`.
One that receives cold buffers should pass the next as `upcoming`, which `Authenticator::verify` does not yet take.

**Sums.** The search for huge numbers had just become 24% of a profile. `QuickSum` does it in the sum's own pass, and leaves a slot that has any to the general loops.
Many 16-bit floats are summed in float32 wherever their exponents show that to be exact, so the bits are those of float64. In GB/s of cached operands on Intel:

| | 2 operands: general, without the search | quick | 8 operands: general | quick |
|---|---|---|---|---|
| float32 | 137 | 50 | 25 | 24 |
| bfloat16 | 14 | 25 | 8 | 24; 12 in float64 |
| float16 | 17 | 20 | 9 | 21; 7 in float64 |

With 8 ranks on a host, `read` still allocates each packet's payload. That was under 0.8% of a profile, so it got no pool.

**Payloads.** External switches keep 4,096 unless `--mtu` is given, since nobody has told us that they carry more.

## `auto` on 8 and 16 hosts

It took [1.2 to 1.7 times](w30-sums-and-averages.md#on-real-processes) the time of 0.3, and we blamed the scratch. That was wrong. A capture showed that 82% of its data messages held one packet, where most of 0.3's were full.

- Each short range was spread over four paths. The whole stream now counts, which took the daemons' CPU for 32 MiB from 4.4 s to 3.1 (one run each, Intel).
- A daemon that waited for a core, or for the next operation, seemed to have time to spare, so its runs never grew. With full runs it was 2.6 s, against 3.5 for 0.3.

| AMD, ms | 0.3 | now |
|---|---|---|
| 8 hosts, 4 MiB | 14.7, 14.8, 15.5 | 13.5, 13.6, 14.5 |
| 8 hosts, 64 MiB | 156, 199, 205 | 136, 157, 169 |
| 16 hosts, 4 MiB | 24.6, 18.1, 17.1 | 15.5, 15.8, 16.4 |
| 16 hosts, 64 MiB | 212, 252, 247 | 212, 233, 233 |
| 2 hosts of 8 ranks, 25 MiB | 66, 68, 85 | 50, 60, 58 |

Each has its default payload. It still sends over four times 0.3's acknowledgements.

## Still open

**run-fast.toml** has a worst step of 2.5 to 3.1 on AMD, against a limit of 1.3. Its nodes take 208 to 226 CPU-seconds, and 32 cores have 197 in six steps of 1.3. Switches take over half, mostly in the kernel's copies.
A tick of 800 us gave 2.7 to 2.9. We took the leaves' single threads for the limit, and gave them a second for sending ("Let a busy switch process send on a second thread", and its revert).
That gave 2.7 to 2.8 on another VM, for 300 CPU-seconds. Only fewer copies can help: splicing between switches, or payloads in shared memory, which would no longer test sockets.

**bfloat16 between two ranks** took 34 ms for 25 MiB on AMD, since it went by two levels to avoid a wide ring. It now takes a narrow ring, which is rounded once too.
That gave 45 ms for 59 in one run on Intel, and has not been timed on a quiet machine.
