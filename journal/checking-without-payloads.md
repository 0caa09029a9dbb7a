# Checking a sum without its bytes

> **The two drivers.** Three billion packets, each checked.

**Problem.** The full-size step has 6 TB of tensors, so the simulator must leave payloads out. It must still show that
every range arrived once and in order, and that every range of a sum holds every rank exactly once.

| option | why not |
|---|---|
| count bytes per stream | blind to a packet that lands in the wrong place, or is added twice while another is lost |
| a set of ranks for each slot | 256 B for each of 1.5 billion slots |
| one word for each slot | 12 GB for the outputs alone, out of the 16 GiB allowed |
| **one word for each run of bytes** | chosen: a ring at 2,048 hosts needs a few thousand runs a host |

The first three were ruled out by arithmetic, and not built.

The word is a 36-bit offset and a 28-bit sum of random odd signatures, one for each rank and step. It rides in the
payload's pointer, so it takes every path, repeat and trim that real bytes would. The offset has more than 32 bits on
purpose: an offset cut to 32 bits is just the bug that it should catch. What the output must be is worked out from what
the collective means, never from its schedule, so a wrong plan is caught as well as a wrong transport.

Slots arrive out of order, and writing each straight into the map would split and join runs all the time. So they wait
in a ring until the stream is saved, and then nearly always lengthen the last run. That also makes "written twice",
"saved past a gap" and "read before it was saved" one comparison each.

**What it cannot see.** A write that overwrites bytes which are still needed counts from when it is saved, not from
when it is written, and the arithmetic and the codec are not run at all. `--real-payloads` and `weft soak` cover those.
A test shows that both modes give the very same result under loss.

**Wrong guess.** The first version (6b6c94f) kept one output for all of a host's ranks, since a sum gives them all the
same. But the ring keeps its partial sums in the first rank's output, to need no scratch, and every step with several
ranks a host was called wrong. Each rank's output is now followed apart.

`tests/unit/sim/checking_storage_test.cc` plants eight errors, and each must be caught.
