# An operator's stale files undid a rotation and a cabling

> **Bugs of 9d21989: the controller and keys.** A second operator's stale files brought back a retired key and a removed spine.

**How it showed.** `weft key rotate --copy-with`, from a copy that had missed a rotation, put the retired key back on every node. A stale `cabling.toml` was accepted after two updates.

**The cause.** The command copied before it compared. Cablings were ordered by a bare counter.

**The fix.** A rotation starts only if most nodes hold the file's keys or the step before them. One node is not enough, since it may have missed the same rotation.
`cabling.toml` lists a fingerprint of each version that it was updated from, and `apply` checks the one in force against it.

**Tests.** `test_stale_copies.py`.

**What it cost.** With half of the nodes down, a rotation needs `--ignore-silent` even to copy the file. The fingerprints are comments to TOML, because 0.2.0 refuses unknown keys.
An `update` by 0.2.0 drops them. Since 0.3.1 such a file is refused, and the error gives the line to add (`test_a_cabling_that_names_no_ancestor_is_refused`).

**A second reader** let one rotation's copying wait while another ran to its end. The first then put the retired key back on every node, after the second had been confirmed.
The leading controller now grants a turn to one copy of the directory at a time, which the command renews every second, and the file is checked again before each copying
(`test_no_rotation_overtakes_one_whose_copying_is_slow`). The turn is not saved: a new leader learns of it at the next renewal. A command that is killed keeps other copies out for a minute.
Cablings that were updated and applied by either release in turn were all accepted.

**A third reader** found that the command took any failure to get the turn for a grant: with no controller, and also with a wrong token while one served. It now refuses to begin
(`test_no_rotation_begins_without_a_turn`), so a key cannot be rotated without a controller of this release. A turn cannot stop copying by hand, or a copy that outlives its command,
and a new leader can grant it twice within a second. So a running node also refuses a file with a key that it saw a rotation drop (`test_running_nodes_refuse_a_key_that_they_have_retired`).
`test_a_rotation_one_machine_at_a_time` expected a running host to take the retired key. It now restarts that host, and checks as before that the others shut it out.

**The rest, in 0.3.1.** The review of 9d21989 found this bug, and the third reader what was left of it: a node that restarted took a retired key that had been copied to it by hand.
A node now notes each retired key durably in its own directory, before it shows the file that drops it, and refuses to start with one (`test_no_node_starts_with_a_retired_key`).
Noting only what a node saw dropped was not enough for one that was down meanwhile. So a new key begins with 8 bytes that name its predecessor, which leaves 192 random bits where there were 256.
The file's format is the same. A node also no longer starts if it cannot sync its key file, of which it used only to warn.
A machine that was installed afresh, or was down for two whole rotations, cannot know that a key is retired. The others shut it out, and `weft status` names it.

**A second tester** rotated keys ten times among nodes and commands of 0.3.0 and 0.3.1, which held. But a host that could not write its note refused the last step, so it went on accepting the old key, and then would not start.
It now warns, and keeps the note in memory (`test_a_host_whose_disk_fails_still_drops_the_old_key`). Such a host may take the retired key at a restart, and the others shut it out.
On busy cores `test_a_rotation_one_machine_at_a_time` once found two problems for the host that it shuts out, and only `slow_host` can stand beside a mismatch. `weft status` no longer calls such a host slow for its past (`test_a_host_that_is_shut_out_is_no_longer_called_slow`).
