# Fitting NCCL's connections onto groups

> **Collectives and clients.** Fitting PyTorch and NCCL onto the C API.

NCCL's network interface differs from Weft's in three ways. Each could have changed the transport; none
did.

**A listener does not know who will connect,** and a group needs every rank's host. Options: a TCP side
channel (needs its own choice of interface, and is outside the fabric's authentication); a new kind of
datagram, with its own retries; a receive posted for every host. But the transport already keeps the
opening packets of operations that have not been submitted yet, and their senders repeat them, across
restarts. So the connecting end starts a barrier, and `weft_find_caller` reads who is knocking.

**A receive may be larger than its send.** Weft compares sizes, and that check is what catches ranks
that disagree. So each message is a 2 KiB envelope, with the size and a short message inside, and a
parcel for a longer one. They use two groups, since in one sequence space the next envelope could not be
awaited before this one's size was known. The cost is one more exchange for a long message, overlapped
eight deep.

**NCCL posts receives early, on every connection.** With one client's 1,024 requests, idle connections
would have kept out the sends that they wait for. A connection takes NCCL's 32 requests but has only 8 in
flight, and a client takes only as many connections as can all be full. The test with 130 connections
covers this.

Reading NCCL's loader showed a bug that the test's driver could not: NCCL unloads a plugin with its last
communicator, which would have unmapped the code of the library's thread. Both libraries are now linked
with `-z nodelete`.

Only versions 8 and 10 of the interface are provided. NCCL 2.28.9 and 2.32.3 both look for every version
from 6 up, and the later ones add nothing that a host-memory plugin needs.

## Batches, tags and CollNet

Once a client had cheap tags and any number of requests, the second group and the pool of clients went. Three findings shaped the rest.

**Lanes gave nothing.** NCCL's pieces have 128 to 256 KiB, and so small an operation stays on the first lane. Each also cost two operations. Now messages that are posted
while a header is under way share the next header and one body, up to four: NCCL has eight in flight, and a batch of all eight would stop and wait.
By `bench/nccl`, on two connections over kernel switches, one run each on a busy machine, in Gb/s:

| message | one lane, before | after | four lanes, before | after |
|---|---|---|---|---|
| 32 KiB | 3.3 | 6.6 | 3.1 | 8.7 |
| 128 KiB | 11.0 | 12.5 | 8.3 | 12.3 |
| 256 KiB | 12.5 | 16.1 | 11.5 | 17.0 |
| 1 MiB | 15.9 | 14.4 | 17.1 | 21.5 |

A stream of 64-byte messages went from 51 us for each to 16, and a lone one stayed at 70. Not tried: calling a send done once it is copied, as sockets do. Closing would then have to drain.

**NCCL shares connections only if receives can be grouped.** Several local ranks then send on one connection, each under its own tag. One stream for all tags would have to buffer
whatever one rank sent ahead of the others, without bound, so each tag has its own. Opening 2,048 connections one by one took 7.8 s here, most of it in `connect`; that was not profiled.

**CollNet** is a group of the handles' hosts.

## What NCCL's source showed

Both were found by reading NCCL 2.32.7, and neither mend has met a GPU.

**A null collective is called.** The plugin first left all-gather and reduce-scatter null, since NCCL's header does not say where a rank's bytes lie in a window. NCCL's tuner does look for null, but only
after `plugin/net/net_v10.cc` has wrapped both in functions of its own. `transport/coll_net.cc` gives the layout: the pointer is to the first of the rank's bytes within the window.
Each window is now an uneven collective. Its speed was not measured, and may be below that of NCCL's ring, since one rank holds most windows whole.

**LL128 reads a receive's buffer before the receive has ended.** The GPU polls the last word of each 128 bytes. NCCL uses that protocol where the adapter is near the GPU. glibc's `memcpy` can store that word before the rest:
single steps through four messages showed 1,056 stale words beside new flags. A polling thread on busy cores had caught none in 200 messages. The copy now goes line by line, with the flag last. Its cost was not measured.
