# A live `rsync -aAH` hangs while tenants replace their files

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P330, and is **open**.

**How it showed.** All three of its processes slept for good, within four to eight copies, in 8 runs of 8. Files of the operator's alone never did that.

**Cause.** A tenant's file has a second name, which can vanish between a listing and its reading. `rsync` then deadlocks, if it lists folders as it goes. The daemon needs those names to count a tenant's space, so no mend was tried in it.

**What changed.** The guide names `--no-inc-recursive`, with which 50 copies of 50 ended.

**Test.** `tests/open_bugs/live_rsync_hangs_on_tenants_files.py`, whose control has that option.
