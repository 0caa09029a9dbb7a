# One standard tag on every packet

> **State and trust.** One standard tag on every packet, under a key that is new at each start, so that no nonce repeats.

## The problem

Every packet is authenticated, by default. Until commit fcc8199 a switch could cut a payload off, so
each packet had two 64-bit tags, one for its header and one for its payload, and every switch held
the key to check the first. The tags were our own arrangement of CBC-MAC and GHASH, chosen because
it needs no nonce, and they followed an IPv6 header with an experimental protocol number. No switch
on sale checks such a tag, no NIC computes one, and no ordinary socket sends such a packet.

Plain switches trim nothing, so one tag can cover everything. AES-GMAC is the fastest standard tag
and the one that NICs implement. Its hazard is the nonce: two packets under one key and one nonce
let an eavesdropper forge under that key. All hosts share the fabric's key, and a host may come back
with an old disk or none. [The wire format](../docs/wire-format.md) has the result.

## Where the nonce comes from

| option | verdict |
|---|---|
| A key for each stream, with the offset as nonce | A retransmission has the same offset but another path and time. Opens, probes and aborts belong to no stream |
| The time of sending | Packets of one batch share it, it wraps in 69 s, and clocks are set back |
| A counter on disk | An old disk repeats it |
| An incarnation number from the controller | A host could not restart while the controller is down, and the controller's disk may be old too |
| A random 96-bit nonce under one key | The standard allows 2^32 of those for each key, which the target fabric sends in under a second |
| **A random session at each start, with its own key, and a counter** | Chosen. It needs no disk, clock or peer |

The session has 60 bits and the counter 32. At 400 Gb/s the counter wraps every six minutes, and the
host then takes the *next* session, not a random one. So the sessions of one start are a run, and
only a restart can land on a used one. A host that sends flat out for a year uses 90,000 sessions.
If it also restarts 1,000 times, the chance of any overlap is about 10^-10, and 2 x 10^-7 for 2,048
such hosts. The source is part of the derivation, so different hosts cannot collide.

As in PSP, the receiver derives the key from the packet, and keeps no state that it could lose. That
lets a stranger ask for a derivation with every packet. We made derivations cheap instead of
rationing them, since a stranger could use up a ration and shut out a peer that has just restarted.
A key enters the cache only when a packet has verified under it. Somebody who replays a host's old
sessions can still evict that host's entry, which costs one derivation for each replayed packet.

## The size of the header

Every 42 bytes cost a full packet 1%. It was 88 bytes and is 96, so a full packet costs 4,230 bytes
where it cost 4,222: 0.19% more. UDP added 8, the session and counter 12. One 12-byte tag in place of
two of 8 saved 4. The length and the destination went, because UDP has the one and the address the
other, and so did the trim flag and the switches' stamps, in favour of one time of sending.

- **A 16-byte tag,** as in PSP and Ultra Ethernet, would cost 0.1% more. With 12 bytes a guess at a
  full packet's tag succeeds once in 2^88. With 8, NIST limits how many packets a key may check.
- **The session in the source address,** whose last 80 bits are unused, would bring the header back
  to 88. But a daemon would have to send from an address that changes every six minutes and that the
  kernel does not own. We kept all of ours inside the UDP payload.

## The UDP checksum

It covers the destination address, which switches shift. Leaving it zero makes Linux refuse
segmentation offload. A routing header or a second IPv6 header costs 40 bytes. So it is computed over
the final address, which is what a kernel does for a socket that sends to that address and has the
segments written in afterwards. We gave 22 packets captured on a last hop to Linux through a TUN
device: a UDP socket received all 22, and none of them with one bit of the checksum changed.

The receiver's codec does not sum the packet again. So a bit error in the checksum itself is
harmless between switch processes, where a kernel would drop the packet.

## What it costs

Nanoseconds for one packet of 4,096 bytes, median of five runs on a busy Intel Xeon with OpenSSL 3.0.
To repeat: `ninja -C build wire_bench && build/bench/micro/wire_bench`.

| | two tags (62d50b3) | one tag |
|---|---|---|
| sender | 448 | 575, of which the UDP checksum is about 150 |
| each switch | 58 | 34 |
| receiver | 439 | 464 |
| end to end, with three switches | 1,061 | 1,141 |
| receiver, for a forgery that names a new session | | 824 |

The whole rise is the checksum, which a real NIC computes. A packet with 32 bytes of payload costs
its sender 179 ns and its receiver 160, or 522 if it is such a forgery.

| the tag alone | 32 bytes | 4,096 bytes |
|---|---|---|
| **GMAC through `CRYPTO_gcm128`** | 62 | 370 |
| GMAC through `EVP_MAC` | 346 | 647 |
| Poly1305 | 222 | 467 |
| SipHash | 70 | 1,999 |
| HMAC-SHA-256 | 261 | 3,068 |
| AES-CMAC | 232 | 4,834 |

A wrong guess: that the primitive would set the cost. For small packets OpenSSL 3's provider interface
does. `tests/system/packets.py` computes our tags with Python's ordinary AES-GCM and key derivation,
which shows that the low-level interface changes nothing. Control messages are few, and use CMAC,
which needs no nonce.

## What was given up

A forgery used to die at the first switch. Now it crosses the fabric and dies at a host, and may use
the priority class on its way. [The threat model](../docs/threat-model.md) says what an operator
should filter.

## A mistake of the first design

Its payload tag at first covered the header's *tag*, not the header, to save one AES block. But tags
are public, and two of 64 bits are equal after about 2^32 packets. An audit found such a pair after
1.15 billion headers and exchanged their payloads without the key. One tag has no such seam, and
`codec_test` checks that no splice of two genuine packets is accepted.
