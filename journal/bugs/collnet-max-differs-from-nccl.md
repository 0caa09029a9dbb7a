# A maximum through CollNet was NaN where NCCL's own is a number

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin: `repro_collnet_max_differs_from_nccl.py`.

**The cause.** A NaN wins Weft's minima and maxima, as documented, and loses NCCL's. NCCL chooses between the two for each call.

**The mend.** The plugin declines minima and maxima of floats.

**The cost.** NCCL does those itself, over the plugin's connections.

**The test.** `test_it_declines_the_rest`, in `tests/system/test_nccl_collnet.py`. The test of all that is offered leaves those eight out.
