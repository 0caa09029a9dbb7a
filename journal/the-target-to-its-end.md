# The target on 16,384 hosts, to its end

> **The two drivers.** Six steps of `sim-planes-full-size.toml`, and what it took to fit them into 64 GiB.

## The question

The shipping code had [never finished](last-checks-of-0.4.md#the-full-size) this scenario. **How long do its six steps take with all 128 groups on full uplinks, and do they fit in 64 GiB and 15 minutes a step on 32 cores?**
Copies with two groups keep the shape but leave the uplinks empty, and those with 32 spines have a quarter of the paths.
Our own machine could not answer it: its hypervisor withheld half of its cores, and the ten that were free would have simulated two steps in the time at hand. So the run needs one borrowed machine of exactly that size, for about 45 minutes.
