# An operator's stale files undid a rotation and a cabling

**How it showed.** `weft key rotate --copy-with`, from a copy that had missed a rotation, put the retired key back on every node. A stale `cabling.toml` was accepted after two updates.

**The cause.** The command copied before it compared. Cablings were ordered by a bare counter.

**The fix.** A rotation starts only if most nodes hold the file's keys or the step before them. One node is not enough, since it may have missed the same rotation.
`cabling.toml` lists a fingerprint of each version that it was updated from, and `apply` checks the one in force against it.

**Tests.** `test_stale_copies.py`.

**What it cost.** With half of the nodes down, a rotation needs `--ignore-silent` even to copy the file. The fingerprints are comments to TOML, because 0.2.0 refuses unknown keys.
An `update` by 0.2.0 drops them, and such a file is checked by its number alone, as before.

**What is left.** Two rotations from different copies are kept apart only while a controller of this release serves (`tests/open_bugs/rotations_without_a_controller.py`). A node still takes whatever file is put in its directory by hand.

**A second reader** let one rotation's copying wait while another ran to its end. The first then put the retired key back on every node, after the second had been confirmed.
The leading controller now grants a turn to one copy of the directory at a time, which the command renews every second, and the file is checked again before each copying
(`test_no_rotation_overtakes_one_whose_copying_is_slow`). The turn is not saved: a new leader learns of it at the next renewal. A command that is killed keeps other copies out for a minute, and
with no controller of this release a rotation starts 5 s later. Cablings that were updated and applied by either release in turn were all accepted.
