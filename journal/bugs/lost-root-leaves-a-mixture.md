# A broadcast step that failed left arrays half overwritten

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_lost_root_leaves_a_mixture.py`. The next step then spread a mixture that no rank had ever had.

**Cause:** Only outputs that overlap an input were kept aside, and a broadcast has an input only on its root.

**Mend:** Every broadcast's output is kept aside until the step stands.

**Cost:** One copy of each broadcast's buffer, and memory for it.

**Test:** `test_a_failed_step_leaves_the_buffers_of_its_broadcasts_alone` in `tests/system/test_steps_in_doubt.py`. `soak --elastic` now draws broadcasts, and it and `tests/promises/survivor_rank.py` check their buffers after every error.
