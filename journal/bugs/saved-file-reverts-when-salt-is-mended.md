# Mending a host's salt hid its confirmed files, and brought older ones back

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_saved_file_reverts_when_salt_is_mended.py`.

**The cause.** The fabric's id decided whose a disk was, but not who might take part. A host with a wrong `salt` or no `id` set its files aside, joined with the key, and confirmed new files under the wrong name.

**The mend.** Control messages and receivers' answers name the sender's fabric, and `FabricIdentity::excludes` is the one rule for both. Keys derived from the id would have shut out packets too, but would have ended rolling upgrades from 0.4.0.
Reading found a sibling: a host with neither `id` nor salt matched any fabric. One with an `id` now excludes it.

A daemon that finds its own key under another fabric's name cannot tell a wrong file from a new salt. It now moves nothing until another node has given it paths.
A machine that took part with a wrong salt under an earlier release looks just like a reused disk. So that takes the operator's word, `weft adopt --marked`, which `weft status` names.

**The cost.** 9 bytes in each control message, and 10 in each answer to an offer. Such a machine is now shut out. A node of 0.4.0 [names no fabric](old-daemon-with-a-wrong-salt-is-admitted.md). A daemon's first start under a new salt takes a second longer.

**The test.** `test_a_host_with_a_wrong_file_confirms_nothing_and_moves_nothing` and `test_no_history_with_a_wrong_file_undoes_what_was_confirmed`, in `tests/system/test_wrong_files.py`. `NewFabricTest` has a host that already holds paths.
