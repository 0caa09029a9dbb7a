# Making room for another plane failed running jobs

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives, `repro_raising_planes_fails_running_jobs.py`: 3 of 24 jobs failed with `WEFT_MISMATCH`.

**The cause.** Plans went by `planes`, which restarted hosts had raised and the others had not.

**The mend.** They go by `planned_planes`, which `weft init` writes and nobody changes. The cabling would not serve, since hosts learn of a new one at different times.

**The cost.** An older `cluster.toml` lacks the key, so its operator must add it when raising `planes`. A daemon of 0.4.0 refuses a file that has it.

**The test** is `AutoAllReduce.KeepsItsPlansWhenRoomIsMadeForAnotherPlane`.
