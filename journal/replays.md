# Replays

> **State and trust.** A window over each counter, and a date in each control packet, so that strangers need no handshake unless a clock is wrong.

## The problem

An audit of `8f8b5cc` repeated single recorded packets, with a cable and no key. One open stalled a transfer, since each copy made the
receiver draw a new stream id. One path check steered acknowledgements onto a dead link. One loss report kept a repaired link out for
good. Two announcements in turn were each relayed to a whole leaf. And since versions of link states started again when all hosts
restarted, old news revived a dead link, with no attacker at all: a host that had been paused was enough.

The design had argued, kind by kind, that a replay was harmless, and the soak had replayed packets all along. But it replayed each
once or twice and checked only results, and these faults cost only time. The mend had to be one rule for all kinds, and a checker of that rule.

Four things were not to change: the size of a data packet's header; the failure path, on which news reaches hosts that have never
talked in two one-way trips; bounded memory; and the simulator's speed.

## Once in each run: a window

This part is standard (RFC 6479), and sits beside the tag in `Authenticator`. Three choices:

- **A counter for each destination.** The nonce already holds the destination, so that is safe. With one counter for all, a window would
  cover 2,047 other hosts' packets too.
- **One table of sessions, not one session for each host.** With a slot for each host, a replay from an old session would evict the live
  one and its window. A table for all hosts, 8,192 long, also leaves room for lanes and for a change of key.
- **In the codec, not in `Host`.** Session and counter would take `Packet` from 64 bytes to 80, and the simulator is bound by cache
  misses. So the window runs where the tag does: in daemons, in the soak, and in simulations with real payloads.

## Across the receiver's restart

| option | why not |
|---|---|
| A handshake before first use, as in WireGuard and IPsec | A round trip before a stranger's news, and none of it if the way back has failed, which is when news matters. |
| The same, ahead of time | Four million handshakes at 2,048 hosts, and a window for each pair. |
| The controller lists sessions | A host must be able to restart while the controller is down. |
| A counter on disk | Disks come back old or empty. |
| Believe a stranger's first packets while a challenge runs | Each restart would let one old packet from each of 2,047 hosts through, and one was enough for two of the faults. |
| The date in the session's id | It takes random bits from what keeps nonces apart, and a clock that is set back shuts a host out. |
| **A date in each control packet, and a challenge only if it looks wrong** | Chosen. |

These were weighed on paper; only the last was built. It is Kerberos's rule, with a way out for wrong clocks. Data, acknowledgements and probes
need no date, since they echo a number that the receiver drew. No other kind used the header's offset or time of sending, so the date and
the sender's age cost no byte. The age tells when the sender started, which is what shuts out its earlier runs. The state is 8 bytes for each peer.

The price is a dependence on clocks that the protocol did not have. It is kept to time and to slack: with clocks a day apart all of the soak's
promises still hold, and a quarter of its seeds run so. [The threat model](../docs/threat-model.md#where-it-stops) has what a fast clock lets through.

A challenge must work when the fabric hardly does, for a host that cannot prove its clock cannot be heard at all. So a repeated one takes every
path, like a path check. It has no timer of its own, so a replay from a dead host causes no lasting work.

That was too eager on a slow cable. In seed 28713 of `784e504`, a host at a tenth of its rate took its own queue for loss, queued seven copies of each
repeated challenge, and left a peer waiting 70 round trips for a response. Responses now go first, and nothing is sent by every path behind a queue.

## What it costs

`2326d60` against `fa2e48a`, simulating a permutation with one blackhole. The clocks were wrong by up to 1 ms, except where it says otherwise.

| | before | after |
|---|---|---|
| instructions, 64 hosts (`valgrind --tool=cachegrind`) | 2,405 million | 2,415 million |
| the simulator's memory, 2,048 hosts | 263 MiB | 301 MiB |
| slowdown of one step of 8 MiB, 2,048 hosts | 1.16 to 1.17 | 1.17 to 1.21 |
| the same, with clocks wrong by up to 250 us | | 1.16 to 1.17 |

The third row is one challenge, of 6 us. A simulated job starts about 1.5 ms after its daemons, so a clock that is 2 ms behind still dates packets before
the receiver's start. The simulator's clocks are now wrong by up to 250 us, and the soak keeps the larger errors.

## Versions

The first idea was a hybrid logical clock: every verdict's version is the greater of the date and the last version plus one. That breaks the
rule that the worse news wins between two probers who speak at once, since "gray" would beat "blackholed" by being a microsecond later. So only
failures are dated. Good news counts on from the failure that it clears, and cannot outrank one that its prober never heard of. Between two
failures found at once the later now wins, where the worse did; either takes the link out of use.

## Tests

`replay_test` repeats every recorded open, announcement, loss report and path check, with and without a restart of all hosts, and with right
and wrong clocks. The soak's *freshness* checker holds every dated packet to the rule, and two planted bugs show that it can fail.

Two wrong guesses in the tests. The first `replay_test` counted as replays some packets that a paused host had never received, and those
are rightly taken, once. And the checker took a source and a date to name a packet, until seed 305 set a host's clock back and it used a date twice.
It also allowed every pair of hosts one bound on their clocks' difference, which it took from the wrong settings. In seed 7552 two clocks came within
a packet's lifetime of each other by chance. It now allows each packet what the two clocks' true errors explain, and no more.
That at once found a real gap, in one seed of 150: a correction learnt from a peer's new run was also applied to its old one, whose clock had been
further on. A correction now holds only for the run that gave it.
