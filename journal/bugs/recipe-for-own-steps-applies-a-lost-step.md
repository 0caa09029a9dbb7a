# The guide's recipe for one's own steps applied a step that was lost

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_recipe_for_own_steps_applies_a_lost_step.py`. It took a second death during the repeat.

**Cause:** The recipe never lowered `held`.

**Mend:** It does. The code was right.

**Cost:** Nothing measurable.

**Test:** `soak --elastic`, whose `step_by_hand` follows the mended recipe.
