# A restart of the sender erased the record of a send that was refused as a mismatch

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_restart_forgets_a_refused_send.py`). A second job sent other bytes under an identity that was in use, and did not look at the refusal. After a restart, `--ask` said only "saved".

A daemon that resumed a journal forgot every failure under its identity, since the last one may have left both. It now spares a mismatch, as it does when the file is saved. That costs nothing.

`test_a_refusal_outlasts_the_resuming_of_the_send_that_had_its_identity` shows it.
