# Prior work: what Weft takes and what it leaves

> **Placing packets.** What Weft takes from MRC, Ultra Ethernet, REPS and the rest, and how well we know each.

None of the papers could be had in full, so the table says how each source is
known. No figure from them is used as a result of ours.

| source | known from |
|---|---|
| Ultra Ethernet's NSCC and path selectors; REPS | the code of `uet-htsim` (`uec_mp.cpp`, the window update in `uec.cpp`); REPS's abstract |
| MRC (arXiv 2605.04333) | the README of its OCP library, and a third party's description of its packets. Not the paper |
| CONGA, LetFlow, NetBouncer, Poseidon, 007 | their abstracts or short summaries. Poseidon's control law is from memory |
| Rotation and spraying (arXiv 2507.21372, 2509.18519) | second-hand: other readers' notes |
| RFC 8754, 8986, 9800; Hermes; CorrOpt; Mitzenmacher | from memory. Only RFC 9800's front matter was at hand; the shift was checked against the description of MRC |

## Segment routing

RFC 8754 lists a path in an extension header, 16 bytes a hop. RFC 9800's NEXT-CSID packs it into the
destination address: a block, then 16-bit segments, which each switch shifts left before a static
look-up.

**Taken:** NEXT-CSID with a 32-bit block. Six segments hold our longest route, a probe's loop through
five switches, so a path costs no bytes beyond plain IPv6. **Left:** the extension header, and all of
RFC 8986's behaviours but the plain endpoint. RFC 8754 offers an HMAC over the segment list; ours is
erased as it goes, so we authenticate the two ends and the spine instead
([authentication](authentication.md)).

## MRC

The closest system: static SRv6 paths, no routing protocol, a new path for each packet, and bytes
placed directly in memory. The path's name is carried apart from the address so that the receiver
can echo it. A trimmed packet means congestion, a vanished one retires its path, and probes bring
paths back.

**Taken:** all of that. **Left:** each connection learning alone. With 2,048 hosts and 5 ms to react,
a host must avoid a link that it has never lost a packet on, so Weft names the link and floods the
verdict. MRC's paths are in or out; ours have weights, for links that are slow and not dead. The
`rotate` policy stands in for it.

## Ultra Ethernet and REPS

NSCC keeps one window for all of a connection's paths and crosses two signals. Delay with a mark
shrinks the window; a mark with little delay only moves the packet elsewhere. One of its selectors
rotates and skips a path for 1, 4 or 15 turns after a mark, a trim or a timeout. REPS resends on
whatever path just brought back an unmarked acknowledgement, explores at random when it has none,
and stops exploring after a timeout. Its state is under 25 bytes.

**Taken:** trimming, one window for each destination, and the split between "this path is busy" and
"send less". **Left:** one-bit marks, since a stamp from each queue says how much and where; and
REPS's randomness, which makes queues of its own at full load. `reps` is kept as a rival.

## Flowlets

CONGA moves a flow, at a pause longer than the paths' difference in delay, to the path that the far
leaf reports as least loaded. LetFlow picks at random, and still balances, because flowlets shrink
on slow paths. Hermes reroutes from the host, and only when the gain is clear.

**Taken:** LetFlow's lesson that a weak local bias is enough, and Hermes's caution. **Left:** flowlets
themselves. They exist to spare TCP from reordering, and a paced collective has no pauses. `flowlet`
is kept as a rival.

## Rotation against spraying, and the herd

At full load, random spraying builds queues that grow with the square root of a message's length;
rotation for each destination keeps them bounded, on the way down from the spines too (2507.21372).
Weights need not cost that: a deterministic sequence can follow them with a small discrepancy
(2509.18519). Mitzenmacher shows that choosing the best server by old information can be worse than
choosing blindly.

**Taken:** deterministic rotation by weight, from a phase of the host's own, and never a jump to the
best path. `spray` and `greedy` are kept to show both effects.

## Finding a lossy link

007 lets each connection that retransmits vote for the links on its path. NetBouncer bounces probes
off chosen switches, and a central solver infers each link's loss. CorrOpt takes corrupting links out
only while enough capacity remains.

**Taken:** real losses as the trigger, probes that loop back to their sender as the proof, and never
removing the last path. **Left:** the central tally and solver, which are too slow for 5 ms and would
put the controller on the failure path.

## Poseidon

Switches report the largest queueing delay of any one hop. Each flow compares that with a target
that falls as the logarithm of its own rate rises. At a shared queue the faster flow is then over its
target while the slower is under, which gives max-min fairness without an additive increase, and a
flow reacts only to its own bottleneck.

**Taken:** that target, for the windows. It uses no round-trip time, which matters here: a process
that wakes late lengthens the round trip without any congestion. **Left:** the single maximum. A
queue at an uplink calls for other weights and one at the last hop for a smaller window, so each of
the three queues has its own stamp.
