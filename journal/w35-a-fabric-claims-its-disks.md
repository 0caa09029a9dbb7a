# W35: a fabric claims its disks

**The problem.** On reused disks a new fabric answered "saved" from the earlier one's receipts, and with no `salt` also obeyed its drains. Only configs and senders' journals named their fabric.
Reading found three more of the kind: the notes of successes and failures beside the socket, a `cabling.toml` that is left in the directory, and etcd's record if the key is reused.

| option | |
|---|---|
| An id in every record | An archived receipt has 32 bytes and no room. Each later kind of record would have to remember it, and a foreign record is overwritten, which destroys it |
| A folder for each fabric | Changes the documented paths of received files, and needs a migration |
| Refuse to start on a foreign disk | Safe, but `weft up` with options is documented to work there |
| A mark in the folder, and foreign entries moved aside | Chosen. No stored format changes, and a start with the wrong files is undone by a start with the right ones |

The mark is a file's name, so no damage to contents can change it, and one rename switches it. Received files move too: otherwise a new fabric's send would replace one, and its tenant of the same number could read it.

**What failed.** First every node of a fabric with an `id` needed the salt. Many of our own tests run machines without one, so users do too. Now the id is drawn from the salt, and stands in for a missing one.
A salt that was drawn with another id still makes another fabric, as in 0.3, since an operator may keep `cluster.toml` and replace only the secrets.

**What a tester found.** A node that was started with another fabric's files moved the folders of one that still ran: each node now holds a lock on its folder.
An operator's `fabric-backup.tar` passed for a mark, which hid all received files. `weft init --force` destroyed the salt, without which nothing moves back.
The controller did not read whose its unmarked record was, so one start with a wrong salt overwrote it. A fabric that never had a salt was told to copy one.

**Tests.** `tests/system/test_reused_disks.py`, and `test_a_new_fabric_that_is_given_the_last_ones_key_has_its_own_record`.
Once, a fabric of 0.3 and a new one took one disk in random turns, for 300 starts that were each killed, 7 of them midway through a move. Both kept their file, receipt and drain.

**The cost.** Two empty files for each node, and two listings of small folders at each start. Folders are synced only when entries move.

**Where it stops.** An unmarked state directory goes by the fabric that its saved config names. From 0.1 and 0.2, or without a salt, that names none, and any fabric without an `id` takes it. Such a fabric also takes unmarked notes beside the socket.
Retired keys stay in place, since a new fabric that is given an earlier one's retired key should refuse it too.
