# An update that was not applied broke `weft up`

> **Bugs of 9d21989: the controller and keys.** The launcher waits only for hosts that are in force, and restarts a host as itself.

**How it showed.** After `weft cabling update` had added a host, `weft down` and `weft up` failed, and `apply` needs the fabric up. After one had removed a host, that host came back from a crash as another.
A tester of the operator's tools found both in 0.3.0.

**The cause.** The launcher waited for every host of the file, though the controller rightly keeps the cabling that is in force. And it restarts nodes by number, from whatever the file says by then.

**The fix.** Hosts tell the launcher how many of the file's hosts are not in force. A host that the file has lost is restarted with the cabling that the launcher began with.

**Test.** `test_an_update_that_is_not_applied_stops_no_restart`.

**The cost.** None. It concerns only `weft up` and `weft start`.

**A second tester** restarted the fabric under six other kinds of update, which held. But a replaced host came back as itself even after the update had been applied.
Hosts now tell the launcher which hosts are in force, and it takes the file if that agrees (`test_a_host_restarts_as_its_successor_once_that_is_applied`).
