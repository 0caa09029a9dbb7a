# A daemon that had just restarted refused a member's name, or gave it another host's number

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `restarted_daemon_refuses_a_members_name.py`. It breaks P8 and P229.

**How it showed.** Under a cabling plan, `weft send --to b1` said that the cabling has no such host, until the daemon had its paths. The test of the mend showed more: `weft_find_host` gave 3 for a host that the plan calls `host3`, whose number was 0.

**Cause.** The daemon took an empty list of hosts for the sign that it has no path set. But a blank path set lists every number, and has no names, as that of a grid.

**Mend.** Until it has a path set, a daemon refuses no name. If its machine has a cabling plan, it also gives no number. The library asks again, for its timeout.

**Cost.** Until then, a wrong name fails only after that wait.

**Test.** `test_a_daemon_that_has_just_restarted_gives_a_name_its_own_number` in `tests/system/test_names.py`.
