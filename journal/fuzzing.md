# Fuzzing a protocol whose packets are signed

> **Proof.** Fuzzing a protocol whose packets are signed.

## The problem

A fuzzer that feeds bytes to a host gets no further than the header's tag. With the tag switched off
it gets no further than the stream id, which is random. Either way it would report a clean run of code
that it never reached.

## What we built

The fuzzer's input is not a packet but a list of moves against a live fabric of 4 hosts, 4 switches
and a controller, busy with three all-reduces and a file. Packets are taken from the real traffic, so
their stream ids are good. There are two attackers, because they are promised different things:

- `outsider` has no key. It drops, cuts links, restarts nodes, and replays packets anywhere with
  other hints. Afterwards all the work must *succeed*, with the right bytes.
- `insider` can change any field. It may spoil results, but must crash nobody.

`client` and `disk` do the same through the daemon's socket and its saved state. The rest are plain
parsers: `codec`, `channel`, `scenario`, `cluster` and `words`.

The price is speed. With ASan, UBSan and coverage the live targets make 30 to 80 runs a second,
where the codec's makes 67,000. A wrong guess: libFuzzer's default of starting with short inputs kept
them under 9 bytes for a whole 20-second run, so `./dev fuzz` turns it off.

## Results

Ninety seconds of each target found nothing: 2,973 runs of `outsider`, 5,546 of `insider`, 5,048 of
`client`, 7,384 of `disk`, and 0.9 to 6.1 million of each parser. That is a short campaign, and a
clean run proves little unless the fuzzer can fail. So we planted three bugs:

| planted bug | target | libFuzzer, from an empty corpus |
|---|---|---|
| stream ids come from a counter, so they repeat after a restart | `outsider` | found in under 100 runs |
| the spine in an acknowledgement is not checked | `insider` | found in about 200 runs |
| the offset of a client's buffer is not checked | `client` | **missed** in 2,426 runs |

The client's fields were drawn uniformly, so few requests got as far as starting. They are now valid
15 times in 16, and absurd values are often aligned. libFuzzer still missed the bug in 1,502 runs;
plain random inputs, in the ordinary build, found it within 10 seconds. On targets this slow, more
runs seem to be worth more than guidance. The three inputs are kept in `tests/fuzz/seeds/`, and
`./dev test` replays them.

## What damage cannot reach

Damaged copies of real traffic miss two parts of the protocol. A plan of paths travels under a digest, so a
damaged one is never installed, and a fabric that works sends few messages about failed links to copy. So two
targets build their inputs from fields: `paths` gives live hosts plans with missing cables, moved hosts and longer
routes, and `health` gives them notices, suspicions and surveys that are well formed but untrue.

`paths` found a crash in 93 of its first 500 random inputs: a host that still owed a suspicion or a survey to a peer
which the new plan had dropped looked up the paths to no leaf. With that mended, 1,200 random inputs ran clean under the sanitizers.
Random inputs also caught each of five planted bugs: a notice about a link that does not exist, a survey from the
host's own leaf, a route over no cable, two routes with one id, and (in `codec`) a tag that leaves out the destination.

Not fuzzed: HTTP and JSON, which Boost.Beast and nlohmann-json parse; etcd's answers; and what a
launcher does with an order once its HMAC has been checked.
