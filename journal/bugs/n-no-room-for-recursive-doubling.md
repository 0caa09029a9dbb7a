# Recursive doubling had too small a workspace

> **Bugs of 9d21989: clients and departures.** The library lent too little for a large tensor, and the group failed.

**How it showed.** A tester of the core asked for `WEFT_RECURSIVE_DOUBLING` on 1 MiB over 8 hosts. The group failed with `WEFT_INVALID`, and the advice to use another library.

**Cause.** The library lent room for each round only as far as `auto` would choose this pattern, which is for small tensors. The test of that bound listed three of the seven algorithms.

**Fix.** Asked for by name, it gets twice the tensor for each round. **Test.** `Workspace.CoversEveryPlan` now goes through all algorithms that have a name. **Cost.** That memory, in the client.
