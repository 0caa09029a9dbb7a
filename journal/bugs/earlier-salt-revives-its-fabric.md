# An earlier `salt` on some machines brought its fabric back

> **Bugs of 0.4.0.**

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

## A host that has been removed since

After a deliberate return, the controller goes by the earlier record's cabling, so hosts waited for one that had been removed since. `weft status` now [asks for the newer cabling](smaller-cabling-excuses-a-wrong-salt.md) to be applied, which ends the wait.
Applying it unasked would pass over the checks of `apply`. The test is `test_a_return_to_an_earlier_salt_needs_no_host_that_has_been_removed`.

## Hosts with new disks

An outside test gave the earlier salt to the controller and to two hosts with empty disks, which doubt nothing. They served, and a confirmed file vanished when the salt was mended.

A record alone no longer shows that a fabric lives: some host must show its copy. Until then a controller that last ran with another salt waits for every host, but for those that its own newer cabling drops.
Any other, such as a restored one, waits if a host is ready to join while another runs with a different salt. A standby keeps its note of the change until it leads, which costs nothing once a host has a copy.

The test is `test_hosts_with_new_disks_bring_back_no_earlier_fabric`, which fails without the mend. Machines that are all restored whole, disks and salt, see just what they would if the others' salt were wrong, and no rule can stop them.

At first only a copy in a host's first answer counted. An outside test of restores slowed the hosts' disks, and one host with a wrong salt then kept the controller from serving for good.
A copy in any later answer counts too, as to the next request for telemetry. `ControllerTest.CopiesFromSlowDisksShowThatTheFabricLives` fails without that.

## A state directory on a new machine

The same outside test restored a state directory alone, beside the salt that `weft init` drew. Its files were set aside at once, since the mark that tells a new `weft init` from an old salt lay outside it. It now lies inside too.
`test_a_state_directory_on_a_new_machine_doubts_the_first_salt` fails without that.
