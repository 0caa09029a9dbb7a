# An earlier `salt` on some machines brought its fabric back

**Found by** an outside test of the operator's tools. It breaks P41 and P65.

**How it showed.** The salt was changed on all machines. Later the controller and two of four hosts restarted with the earlier one, as from a backup of their settings. They served at once.
A saved file went back to the first fabric's bytes, a confirmed drain carried data, and a send succeeded whose file vanished when the salt was mended.

**Cause.** A controller waited for every host only if it found no record. Here it found the earlier fabric's, whose list of members the hosts then took for everyone's agreement.

**Mend.** A controller notes in its state directory which fabric it serves, and which it has left for one that came to exist. It goes back to such a fabric only when every host has shown the same salt.
A standby drops that doubt when it sees the record saved anew. A wrong salt that never served leaves no such note, so mending it waits for nobody.

**Cost.** One synced empty file for each fabric. A controller with etcd that has also lost its disk has no note, and trusts the earlier record.

**Reproducer and test.** `test_an_earlier_salt_brings_its_fabric_back_only_once_every_host_has_it`, in `tests/system/test_wrong_files.py`. Without the mend the controller serves.
