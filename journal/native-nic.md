# Keeping a link busy from a process that wakes late

> **The two drivers.** A short queue in the kernel keeps a real link busy, and where a daemon's time then goes.

**The problem.** The protocol picks each path at the last moment, and stamps each packet with the time at which it leaves. The lab's links
run in [virtual time](virtual-time.md), so a process that wakes late loses nothing. A real link does not wait.

| option | what follows |
|---|---|
| Send one packet whenever the link falls free | A wake for every packet, and every late wake is lost link time. A sleeping process is 40 us late, and 200 at p99. Not built. |
| Fill the socket until it refuses | Stamps are wrong by the length of the socket's queue, which then reads as congestion, and that many packets have chosen their paths too early. Not built. |
| **Keep a short queue in the kernel, reckoned from the link's rate** | Chosen. |

The NIC knows when the link will have sent all that it was given. It takes packets until that is four hops' delay away, and stamps each with
its turn. The socket's buffer is a backstop for a link that is slower than its rate. Arrivals carry the kernel's timestamps, so the time that
a packet waits for the daemon is no part of its delay either.

**A wrong guess.** At first the NIC never named a start in the past, since a real link has none. `run-kernel-four-faults` then took 4.3 times the
ideal, and we nearly blamed the busy machine. But three steps in a row took 6.09, 6.09 and 6.07 s, which is one packet for each tick of 751 us.
Once a link has failed, hosts pace themselves, and a pacer that is always told "now" lets one packet out at each wake. With starts up to one
queue's length in the past, the same steps took 1.06 to 1.13.

**Batches.** GSO takes one address for a whole batch, and the policy changes path with every packet. So the NIC sorts each flush by path, and
leaves the policy alone. It does that only where the processor is the limit: on unshaped links, or above about 8 Gb/s. On a slower link a batch
would be a burst. Two hosts, four spines, 64 MiB, one run each on a machine that was busy with other work:

| | bytes in a message | time |
|---|---|---|
| sorted by path | 30,000 to 36,000 | 63 to 126 ms |
| one spine, so nothing to sort | 43,000 | 80 to 85 ms |
| `--no-offload` | 3,700 | 189 to 208 ms |

**Where the time goes.** One daemon's samples in a ring of two hosts, 256 MiB, unshaped kernel switches, with that machine still busy:

| | share |
|---|---|
| tags, made and checked (GMAC, in OpenSSL) | 27% |
| sums, and reading and writing the tensors | 17% |
| the rest of the protocol | 11% |
| `sendmmsg`: new pages, and the copy into them | 10% |
| `sendmmsg`: the three switches, which run on the sender's thread | 13% |
| `recvmmsg`, mostly its copy | 9% |
| first touches of the application's pages | 5% |

Nothing dominates, and the thread is never idle. So the next gain is from more threads, with tags the first thing to move, and not from
fewer system calls.
