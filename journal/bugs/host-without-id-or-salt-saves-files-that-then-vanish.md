# A host with neither `id` nor salt saved files that no adoption could keep

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_host_without_id_or_salt_saves_files_that_then_vanish.py`.

**The cause.** Its fabric's id is 0. In an answer to an offer, that looked like an earlier release's, which names none. `weft adopt --marked` passed over records that name no fabric.

**The mend.** Such a receiver answers with a reserved id. Senders and `weft adopt --marked` both go by `FabricIdentity::excludes`.

**The cost.** 10 bytes in each answer of such a host.

**The test.** `test_such_a_host_is_sent_no_file_and_can_adopt_what_it_had_received`, in `tests/system/test_wrong_files.py`.
