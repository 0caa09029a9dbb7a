# Algorithms name extents; one class places the bytes

> **Collectives and clients.** Algorithms name extents; one class places the bytes so that every step can be redone.

After a restart a daemon does again whatever it had not saved. So no range may reduce in place, and a
buffer may be overwritten only when nobody can need it again, though a schedule has no gate for "my
peer has saved this". Getting that right by hand in five patterns, and in their compositions, was
the likeliest source of a silently wrong sum.

**Chosen:** patterns say only which extents go to whom. `Dataflow` keeps a map from each byte of the
tensor to its place and gate, and holds the three rules:

1. A byte's first partial reduction waits where its result will go. The result depends on everyone
   having saved that partial, so it overwrites it safely. A ring therefore needs no scratch.
2. Every later partial gets scratch that is never used again.
3. Where the result does not prove that (recursive doubling), or would overlap its own operand, the
   partial is first copied aside.

With either use of the third rule taken out, or with the operands of recursive doubling not kept in
one order, the adversarial executor in `tests/unit/collective` fails; each was tried.

## Whole slots

The first design had both ends of a stream list the same ranges, cut anywhere. Each range is padded to
a slot, so a stretch that arrived in pieces had to go on in pieces, and in the gather of
halving-doubling their number doubles with each round: 2,048 in the last. Copying each round into one
piece would double the memory traffic. Instead all-reduce cuts only at whole slots. The two ends may
then cut a stream differently, arrivals merge, and every packet but the last is full. The price is
that a tensor with fewer slots than hosts leaves some blocks empty.

Reduce-scatter and all-gather cannot choose their cuts, so they keep one range for each rank.

## Cost

`collective_bench` on a busy machine, so only roughly: one host's plan for 2,048 hosts takes 50 to
70 us, and a ring 2.7 ms, which is for tensors that take over 12 ms to send. Summing a slot in the
cache runs at about 40 GB/s for float32 and 6 for bfloat16. float16 ran at about 1 with conversions
in software, and 16 with the processor's own, which only its sum on x86-64 uses.
