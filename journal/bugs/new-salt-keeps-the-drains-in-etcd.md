# With etcd, a fabric that a new salt had made anew kept the old drains

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_new_salt_keeps_the_drains_in_etcd.py`.

**The cause.** The name in etcd does not depend on the salt, and the record's own id was not checked there.

**The mend.** It is checked. A fabric that finds another's record uses a key of its own beside it, so the first can return, and no record needs moving.

**The cost.** One more read of etcd when a term begins.

**The test.** `test_fabrics_that_differ_in_their_salts_have_their_own_records_in_etcd`, in `tests/system/test_wrong_files.py`.
