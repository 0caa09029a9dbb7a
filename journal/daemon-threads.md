# Three threads for a daemon on a fast link

**The problem.** Through unshaped kernel switches an all-reduce took about twice Gloo's time. One thread did all of a daemon's work, and
was never idle ([its profile](native-nic.md)). Two hosts, eight spines, 256 MiB, in microseconds of processor for each packet sent and
packet received, over six steps. The machine was shared, and one build's figure varied by a third from run to run, so only large
differences mean anything.

| option | protocol's thread | transmit | receive | verdict |
|---|---|---|---|---|
| as it was | 5.0 to 8.5 | | | |
| tags by ipsec-mb | 5.9 to 7.5 | | | Kept, on its own benchmark: see below |
| and batches of 120 packets, not 60 | 4.6 to 4.8 | | | Kept where packets are grouped: eight paths then fill their messages |
| and a transmit thread, given copies | 4.0 to 4.6 | 2.6 to 3.4 | | |
| and a receive thread | 3.1 to 3.8 | 2.0 to 2.7 | 0.7 to 0.9 | |
| **both, with payloads borrowed** | 2.8 to 3.4 | 2.7 to 3.3 | 0.9 to 1.1 | Chosen |
| the same without the receive thread | 4.0 | 3.6 | | |
| an acknowledgement for 32 packets, not 8 | 3.2 to 3.7 | 3.1 to 3.4 | 0.9 to 1.1 | No gain that we could measure |

Reading 8 or 16 messages at once in place of 32, and fetching a sum's other operand ahead, showed no gain either.

**The result misses both aims,** which were Gloo's time and 25 Gb/s. These are from another machine, an AMD EPYC with 32 cores that ran nothing
else: `./dev peers --unshaped --leaves 2 --hosts-per-leaf N --sizes 25MiB 256MiB --with gloo-ring --steps 5`, and `bench/one-transfer.toml`
on kernel switches. Each figure is one run's median step, in milliseconds, and the runs took turns. In the last two runs of the new code the
machine, a virtual one, was kept waiting for its processors for 16 and 7 s in all.

| hosts | MiB | before | after | Gloo, beside those three |
|---|---|---|---|---|
| 2 | 25 | 39, 43, 59 | 23, 38, 34 | 22, 22, 25 |
| 2 | 256 | 418, 397, 420 | 282, 296, 301 | 184, 197, 219 |
| 4 | 25 | 73, 63, 60 | 53, 80, 53 | 34, 47, 37 |
| 4 | 256 | 681, 586, 701 | 445, 520, 507 | 309, 335, 343 |
| 8 | 25 | 107, 97, 104 | 63, 66, 72 | 46, 47, 49 |
| 8 | 256 | 999, 805, 966 | 593, 598, 659 | 438, 751, 464 |

So it takes about 1.45 times Gloo's time, where it took 2.2, for about a tenth more processor. **One transfer gained nothing there:** 9.5 to 13.7 Gb/s
after the first step, and 7.5 to 13.7 before, with 28% more processor. On the shared Xeon it rose from about 10 to between 12 and 18 in most runs. We have not profiled
the EPYC, nor seen whether it has AVX-512. Bytes that cross from one core's cache to another's may cost more there. Switch processes, unshaped,
take the same time as before.

**Tags.** OpenSSL 3.0 multiplies one block at a time. Intel's ipsec-mb, which is in Debian, takes four on processors with AVX-512: 235 ns
for a full packet where OpenSSL took 776 on the same busy machine, and about 80 for a small one either way. The set-up for each packet was
already cheap. The library is optional, and adds 15 MB to a program, nearly all of it never read. A test compares the two at every length.

**A wrong guess:** that a copy for the transmit thread would be cheap, since the protocol had only just written those bytes. But the lines
that it wrote to were last read by another core. Copying and fetching took about a quarter of the protocol's thread.

**What borrowing needs.** A packet is now tagged after `Host::transmit` has returned, and after the host has been called again.

- An operation may fail at any moment, and its application then reuses the memory. A tag made after that would vouch for wrong bytes. So
  before any rank hears that a running operation is over, `Nic::release_payloads` copies what is waiting, and waits for the one pass that
  the thread has begun. It never waits for the socket.
- A collective may write over bytes once they have arrived. Only a repeat can still be waiting then, so repeats are copied. A first
  attempt that its own repeat overtakes is a duplicate, and is dropped whatever it holds.

**Times of sending** are stamped by the thread that tags, so the wait for that thread does not read as congestion. At most 120 packets
wait, and one batch more, beside those being sent. Like those in the kernel's queue they have their paths already: with a blackhole and a
lossy link about 200 packets were sent again, where it had been 52.

**No thread spins, and a small operation meets none.** Fewer than 16 packets are sent by the protocol's thread, unless the other is still
busy. The receive thread only reads ahead, after a batch of 32 or more, and if it has not begun when more are wanted the protocol's thread
reads for itself. Neither exists on links slower than about 8 Gb/s, with fewer than four cores, or on switch processes. Sixteen
daemons on eight shared cores took 8.1 s of processor in both of two runs, and 8.7 and 10.6 s before, in about the same time.

**What is left.** The transmit thread and the protocol's are now equally busy, and both mostly wait for memory. A third of the first is
the three switches, which a real network would not charge it for, and a quarter is the kernel clearing new pages and copying into them.
Going further needs a socket and two threads for each share of the streams.
