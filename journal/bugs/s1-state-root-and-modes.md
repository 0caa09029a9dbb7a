# S1, S2 and S4: the key, received files and the bundle were open to other users

> **Bugs of 9d21989: names, secrets and tenants.** Who may own a state root, who may enter a node's folder, and who owns the bundle.

**How it showed.** A user who made `/tmp/weft-JOB` first planted a sender's journal there, and was sent the key (S1). Without `--shared`, every user could read
received files (S2). The bundle, unpacked by root, belonged to whoever had its builder's user id (S4).

**Cause.** Nobody looked at who owned the state root. Only a shared daemon set its folders' modes. `tar` recorded the builder.

**Fix.** `prepare_node_directory` runs before a node or the testbed opens anything there. The state root, a node's folders, and whatever on the way lies in a
place such as `/tmp`, must belong to the node's user or root, links included. A `--state-root` that anybody can write to, or exchange, is refused. Each start takes others' permissions from
the node's folders, which also mends those of an older release. The scripts draw a name that cannot be foreseen, so that the refusal is no way to stop a job, and the
units set `UMask` and `StateDirectoryMode`. The bundle is packed as root's.

**Test.** `tests/system/test_state_root.py`.

**Cost.** Other users who read received files of a fabric that is not shared no longer can. `--state-root /tmp` is refused; name a folder inside it.

**A second reader** tried ordinary set-ups. Root could no longer run a fabric that it had given to a user without privilege, which `./dev referee` does. Root now trusts the owner of the key, whose settings it obeys anyway; so it must not
run a fabric in a directory that a stranger can change. `weft up --fabric DIR`, by root and in a folder such as `/tmp`, took the right to write there from every other user. Such a folder is refused now and left as it is, with `--shared` too,
which had always changed its mode. A state root of root's that the daemon's group may write to worked with 0.2.0, and is refused; the message now says why. Chains of links and user namespaces were only read.
