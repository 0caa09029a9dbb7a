# A step that summed a buffer and broadcast it left other bits on the root

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_step_leaves_the_root_other_bits.py`. There was no fault.

**Cause:** Both results were copied to the buffer, but a broadcast has no output on its root.

**Mend:** A step whose outputs share bytes has no meaning, and is refused. The root counts the output that it was given.

**Cost:** Nothing measurable.

**Test:** `test_a_step_whose_outputs_overlap_is_refused_on_every_rank` in `tests/system/test_steps_in_doubt.py`.
