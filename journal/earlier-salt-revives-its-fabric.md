# An earlier `salt` on some machines brought its fabric back

**Found by** an outside test of the operator's tools. It breaks P41 and P65.

**How it showed.** The salt was changed on all machines. Later the controller and two of four hosts restarted with the earlier one, as from a backup of their settings. They served at once.
A saved file went back to the first fabric's bytes, a confirmed drain carried data, and a send succeeded whose file vanished when the salt was mended.

**Cause.** A controller waited for every host only if it found no record. Here it found the earlier fabric's, whose list of members the hosts then took for everyone's agreement.

A host that doubted its salt also told nobody: `weft status` exited 0, and its sends blamed its disk.

**Mend.** No list of members counts as agreement now. A host that doubts says so in its answers. The controller then polls every host of the cabling in force afresh, and gives that host no config until all have answered.
It says so in a poll that echoes the host's incarnation, and only that lets the host move its files. Meanwhile `weft status`, the page and `weft_host_mismatch` name the host, and one that it waits for. Its own sends give the reason; those to it still time out.
This holds for the salt that `weft init` drew too, unless the host never joined or held a file under the other.

**Cost.** Two optional fields in the control protocol, which are sent only during a doubt. A doubting host needs a controller that knows them, and every host running at some time after it starts; earlier membership used to be enough.
If one cannot run, move the doubting host's state directory away.

A host that goes back to a fabric which it has left doubts even if its key has changed too.

**What failed.** A first mend had the controller note the fabrics that it had left. A restored controller had no note, and a standby or a removed host could keep it from serving for good. It is gone.

**Reproducer and tests.** `test_an_earlier_salt_brings_its_fabric_back_only_once_every_host_has_it`, in `tests/system/test_wrong_files.py`, and `test_hosts_do_not_return_to_an_earlier_fabric_on_the_word_of_its_record`. Without the mend its third send exits 0.

**What is left.** After a deliberate return, the controller goes by the earlier record's cabling, so hosts wait for one that has been removed since.
