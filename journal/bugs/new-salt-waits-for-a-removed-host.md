# After a change of `salt`, hosts waited for ever for one that had been removed

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools.

**How it showed.** A host had been taken out of the cabling, and only the controller had the new `cabling.toml`. After a deliberate change of salt the fabric served, but every send failed with "its disk does not respond".

**Cause.** A daemon waited for all hosts of its own machine's file to agree.

**Mend.** It waits only for those of the cabling in force, which [the controller now polls for it](earlier-salt-revives-its-fabric.md).

**Cost.** None.

**Reproducer and test.** `test_a_new_salt_waits_for_no_host_that_has_left_the_cabling`, in `tests/system/test_wrong_files.py`. Without the mend its second send fails.
