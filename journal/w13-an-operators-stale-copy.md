# An operator's stale files undid a rotation and a cabling

**How it showed.** `weft key rotate --copy-with`, from a copy that had missed a rotation, put the retired key back on every node. A stale `cabling.toml` was accepted after two updates.

**The cause.** The command copied before it compared. Cablings were ordered by a bare counter.

**The fix.** A rotation starts only if most nodes hold the file's keys or the step before them. One node is not enough, since it may have missed the same rotation.
`cabling.toml` lists a fingerprint of each version that it was updated from, and `apply` checks the one in force against it.

**Tests.** `test_stale_copies.py`.

**What it cost.** With half of the nodes down, a rotation needs `--ignore-silent` even to copy the file. The fingerprints are comments to TOML, because 0.2.0 refuses unknown keys.
An `update` by 0.2.0 drops them, and such a file is checked by its number alone, as before.

**What is left.** Two rotations from different copies at the very same time are not kept apart. A node still takes whatever file is put in its directory by hand.
