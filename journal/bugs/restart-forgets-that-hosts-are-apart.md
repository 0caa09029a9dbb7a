# Small all-reduces timed out after all daemons had restarted, if two hosts had no plane in common

> **Bugs of 0.4.0.**

**Found by** an outside test of the collectives, `repro_restart_forgets_that_hosts_are_apart.py`.

**The cause.** Verdicts lived only in daemons' memory. Calls began before they were made again, and a small call cannot change its plan, since some host may have finished it.

**The mend.** With several planes, a daemon keeps up to 1,024 blackholed links in its table of records (`DeadLinkLog`). For ten seconds after a restart, small calls plan as if those were still dead, unless there is newer word. Steering pays them no heed.

**The cost.** A new kind of row in the file `memberships`. That file is not synced, so a power cut may lose the list.

**The tests** are `DeadLinkLog.*` and `test_hosts_with_no_common_plane_stay_apart_when_all_daemons_restart`.
