# A standby without the `id` led beside the leader, and lifted its drains

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_two_leaders_undo_a_confirmed_drain.py`.

**The cause.** It looked under another name in etcd, and hosts obeyed any controller that had the key.

**The mend.** Hosts [pass over its polls](saved-file-reverts-when-salt-is-mended.md), so it never serves. Each controller's summary names its fabric, and `weft status` compares them.

**The cost.** Nothing more.

**The test.** `test_a_standby_without_the_id_never_leads_and_is_named`, in `tests/system/test_wrong_files.py`.
