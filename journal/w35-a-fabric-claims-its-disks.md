# W35: a fabric claims its disks

> **State and trust.** A mark in each folder, and not an id in each record. Records that name no fabric wait for `weft adopt`.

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

Retired keys stay in place, since a new fabric that is given an earlier one's retired key should refuse it too.

## Records that name no fabric

An unmarked state directory goes by the fabric that its saved config names. From 0.1 and 0.2, or without a salt, that names none, and at first any fabric without an `id` took it, with a warning.
Old disks, no `id` and new secrets are just what an upgrade looks like, since no record depends on the key or the token. So the contents cannot decide, and something else must.

| option | |
|---|---|
| Warn | What was there. The wrong "saved" is given all the same |
| Set them aside | An upgraded fabric would forget its drains and deliver files twice |
| A line in `cluster.toml` | It is copied with the file, which is the very mistake. Tied to the salt, it would still vouch for disks that nobody has looked at |
| The key is older than the newest record | Wrong if the new key is copied in while the old daemon still writes |
| The `origin` of the cabling | 0.1 and full grids have none, and `cabling.toml` can be copied too |
| Always refuse, until `weft adopt` | Sound, but it stops `weft up` after an upgrade in place, where nothing is in doubt |
| Refuse, unless the folder was made inside the fabric's directory under its present secrets | Chosen |

The last compares the folder's time of birth with the time of change of `key` and `salt`. No call sets either, and replacing, moving or restoring a secret renews its own. A tie, a link, another device or a file system without times of birth refuses.
A state root elsewhere always refuses, since two fabrics' directories can name it. So the one way past without `weft adopt` is to put another fabric's node folders into this one's directory by hand, which is how an operator restores a backup.

A fabric with neither `id` nor salt could mark nothing, so it inherited even from 0.4. The adoption's file is named after the part of the key file that rotations keep, and such a fabric now makes one in every folder that it starts afresh.
Records that were set aside as `unmarked` need the same word to come back. They too used to go to any fabric without an `id`.

**What failed.** At first the notes beside the socket were refused too, which broke five tests of returning fabrics. No release up to 0.3 wrote them, and they concern only running jobs, so doubtful ones are now removed.

A second reader found a refusal that guarded nothing: a node of 0.3 that had been started, but had never joined, left empty folders or an empty database. Those now count as no records.
The error's advice to run `weft init` was wrong for an old fabric that is given a used disk. And the changelog had left out 0.3.0, whose records name no fabric either.

**Tests.** `test_a_new_fabric_without_an_id_is_refused_the_disks` on the states that 0.1, 0.2 and 0.3 wrote, and those on `nameless` in `test_reused_disks.py`.
The stored states come out of an archive, so their tests now run `weft adopt`, except for a whole state of 0.3.

**The cost.** One command on each machine, for fabrics from 0.3.0 or earlier that have a `state_root` or a rotated key, and for machines without a salt. A fabric with an `id` makes no new system call.
A host of 0.3 that has lost its saved config needs it too, as does a fabric without `id` and salt whose key is replaced by hand.
