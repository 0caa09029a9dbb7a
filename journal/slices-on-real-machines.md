# Slices on real machines

> **Proof.** Whether a rack that is short of processor time gains by handing its sums to other racks.

## The questions that need many machines

A starved rack was last in every call [at full size](cost-with-many-peers.md). If it hands its duties over, its daemons move half the bytes, but all of them then leave its machine, through a tunnel that uses the same cores.
One machine has no such tunnel. So: does the rack gain or lose? Nine racks answer that, of which one has two cores. Then: what does the main job take at full size, with slices as `auto`?
