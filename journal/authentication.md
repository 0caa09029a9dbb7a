# Authenticating every packet without a nonce

## The problem

Every packet must be authenticated, by default, at 13.9 Gb/s of bare forwarding and 2.3 CPU-s/GB.
Three things rule out the usual answer, AES-GCM with a counter:

- All nodes share one key, and a node may come back with an old disk, so no counter is safe. One
  repeated GCM nonce gives away the hash key.
- A random nonce long enough for 3 billion packets a step would cost 16 more bytes in each.
- A switch may cut the payload off, and the header must still be verifiable.

So tags must be a deterministic function of the message. The aims were 5 GB/s for payloads and well
under 100 ns for a header.

## Candidates

Nanoseconds for one tag, median (worst) of six runs on a quiet 32-core AMD EPYC, OpenSSL 3.0, commit
53bcacb. To repeat: `ninja -C build wire_bench && build/bench/micro/wire_bench`.

| | 32 bytes | 4,096 bytes | safe without a nonce? |
|---|---|---|---|
| HMAC-SHA-256 | 247 (455) | 2,857 (2,951) | yes |
| AES-CMAC | 176 (196) | 4,400 (4,486) | yes |
| SipHash | 73 (73) | 1,676 (1,893) | yes |
| Poly1305 | 64 (65) | 703 (719) | only with AES on top, 41 more |
| GMAC through `EVP_MAC` | 338 (339) | 868 (914) | only with AES on top, 41 more |
| **two AES blocks (CBC-MAC)** | **41 (42)** | | yes, for one fixed length |
| **GHASH through `CRYPTO_gcm128`, then two AES blocks** | 83 (86) | **620 (721)** | yes |

The choice does 6.6 GB/s. A full packet costs its sender 682 ns, its receiver 662 ns and each switch
75 ns, encoding and decoding included: 0.38 CPU-s/GB from end to end. SipHash, the simplest choice,
would have cost about 0.9.

A wrong guess: that the primitive would set the cost. Through OpenSSL 3's provider interface GMAC
spends 338 ns on 32 bytes, against 83 for the same hash through the older interface with two AES
blocks on top. Poly1305 is close, and would be the choice on a processor without carry-less
multiplication. We did not measure on Arm.

## The construction

Subkeys come from the fabric's key by HMAC-SHA-256, apart for packets and control messages, and apart
for each of the three uses below.

    header tag  = CBC-MAC(k1, the 24 fixed bytes, source)                                first 64 bits
    payload tag = CBC-MAC(k2, the 24 fixed bytes, source, GMAC(k3, nonce 0, payload))    first 64 bits

CBC-MAC is a pseudorandom function on inputs of one length, and the inputs are always two blocks under
k1 and three under k2. GMAC covers the payload's length.
A pseudorandom function of a secret universal hash is itself one; AES-GCM-SIV makes its tags that
way. The hash is never shown, so its fixed nonce reveals nothing. Two 4 KiB payloads collide in it
with a chance of about 2^-120. A forger has 2^-64 for each try, and must send each try.

The limit is AES's birthday bound. At the target's 2^35 packets a second, a key makes 2^64 tags in
17 years, and the proof's margin shrinks as the square of that count. To exploit it an attacker
would have to record and search most of the fabric's traffic. Change the key when the fabric is down
for other work.

## A mistake: a tag standing in for the header

At first the payload's tag covered the header's *tag*, not the header, which saved one AES block. We
reasoned about a forger's guesses and overlooked that tags are public. Two of 64 bits are equal after
about 2^32 packets, which is under a second of the target's traffic, and an eavesdropper who has seen
such a pair can exchange their payloads without the key. An audit did so after 1.15 billion headers.

A longer header tag would have cost 8 bytes in each packet. Covering the header itself costs one more
block: 381 ns became 402 ns for 4,096 bytes, in one run each on a busy machine (the table above
predates it). `codec_test` keeps the audit's colliding pair, so the test needs no search.

## Should switches check tags in transit?

Headers, yes: 41 ns, where a bare relay spends about 2,000 on a packet. A forger who can spoof a
neighbour's address then gets no further than the first switch, and cannot fill queues or use the
priority of small packets. A damaged header is also counted beside the link that damaged it.

Payloads, no: three more hashes would more than double the cost of authentication, and the receiver
must check anyway. A switch does check the payload of a notice, and of anything that does not come
from a host: it signs whatever names it as the source, so otherwise it could be made to put a fresh
tag on an altered payload.

## Where the payload's tag goes

Straight after the header, not at the end. A packet is then two pieces of memory instead of three,
and the payload starts 8-byte aligned.
