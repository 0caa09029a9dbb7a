# Uneven calls and tags

> **Collectives and clients.** The two ends of a stream compare its counts, and a tag is part of the sequence.

The PyTorch backend built uneven collectives from roll calls, votes and messages, a reduce from an all-reduce, and each tag from a group.
An all-to-all took 1,679 us that way, against 94 in C. The options below were weighed by reasoning; only the chosen ones were built.

## Who knows a count

| option | |
|---|---|
| exchange all counts first | a second operation, and N² counts |
| **compare at the two ends of each stream** | no extra round. Hosts with nothing for each other send a token |

All-gather and reduce-scatter put a digest of the counts in the description. The others cannot, so the digest of a pair's counts is in the stream's layout.
A stream's length alone would not do: parts of one slot and none look like parts of none and one. No host knows the total either, so each pair chooses its own lanes, and the first lane always has a stream.
A rank whose counts happen to be equal must meet one whose counts are not. So `weft_alltoall` takes the same way, and its errors name the two hosts but no counts.

`weft soak --uneven` found that a disagreement within one host named no culprit, in 4 of its first 800 seeds.

## Tags

| option | |
|---|---|
| share the 31 bits that count sends | PyTorch's tags need 31 alone |
| hash ranks and tag into the queue's number | a collision could take another send for a finished one |
| match at the receiver, as MPI does | the match must outlive a restart, and opens arrive in any order |
| **a sequence of 128 bits** | four more bytes in an open, only with a tag. Old logs of successes stay valid |

The cost is a counter and a run of successes in the client for each tag and peer that was ever used. A daemon keeps 65,536 runs for a group, and forgets the lowest tags first.

## Reduce and premultiplied sums

A tree would round at each level, or send wide partials. So the other hosts reduce-scatter and pass their blocks to the root: two roundings, and one tensor on each link.

To multiply in the library would add a fourth rounding, which puts bfloat16 at its limit of 2.0, and a copy. The daemon multiplies as it reads. The first run on real processes ignored the factor, which the tests of plans could not show.
A product that does not fit its type overflows, even if the total would fit.
