# A controller with a smaller cabling took a wrong `salt` for everyone's

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P41. A fabric of two hosts had grown to four. The controller and the first two then restarted with a wrong salt: a new one, while the controller had its old `cabling.toml`, or the one from before the growth.
Saved files left `received/`, and a send exited with 0 whose file was gone once the salt was mended.

**Cause.** A host that doubts its salt [waits only for the hosts of the cabling in force](new-salt-waits-for-a-removed-host.md), and takes that cabling from the very controller that it doubts.

**Mend.** A host that doubts names the newest cabling that it knows, from its files or from the path set that it last ran with. A controller whose own is older bears out no host's salt, and `weft status` asks for `weft cabling apply`. After that the roll covers the added hosts.

**Cost.** One optional field, sent only during a doubt. A deliberate change of salt needs the newest cabling in force.

**Test.** `test_a_controller_with_an_older_cabling_bears_out_no_salt`, in `tests/system/test_wrong_files.py`, with and without the new `cabling.toml` on the hosts. Both fail without the mend.

## The cabling of another `weft init`

An outside test of restores went back to a fabric after `weft init --force`. Both began as full grids, whose cablings have no origin, so the later fabric's seemed newer. The hosts waited for good for an `apply`, and their files stayed set aside.

A state directory now has one more empty file, `state-with-NAME`, which tells its last `id`. If the key and the `id` both differ, the stored cabling is another fabric's and is not named. A new key alone is not enough: it may have been replaced together with the salt.
`test_a_return_to_an_earlier_fabric_waits_for_no_cabling_of_another` fails without the mend.
