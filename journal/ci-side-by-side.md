# CI's tiers side by side

**The problem.** `.ci/run` took 5,046 s on 32 cores, of the 5,400 that it may. It ran one tier after another.
