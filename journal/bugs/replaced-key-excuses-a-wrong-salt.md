# After a key was replaced by hand, a wrong `salt` moved a host's files

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools.

**How it showed.** A lost key file was replaced under running nodes. When a host next started, with a wrong salt, it set its received files aside at once.

**Cause.** A node took a key that differed from that of its last start as proof that the new salt was meant.

**Mend.** That now also takes a salt that matches the `id`, which only `weft init` makes.

**Cost.** Replacing `key` and `salt` by hand no longer starts a fabric without some of its hosts. `weft init --force` does.

**Reproducer and test.** `test_a_key_that_was_replaced_under_running_nodes_excuses_no_wrong_salt`, in `tests/system/test_wrong_files.py`. Without the mend the file is gone.
