# A power cut lost an abort's reason, or a success that a peer had yet to hear

> **Bugs of 0.4.0.**

A reading of the journal found both (A17 and D12). The peer timed out.

**Cause.** Both were kept only beside the socket, unsynced.

**Mend.** Each user has a ring of 128 KiB in the state directory, `intents/UID/outcomes`. `weft_group_abort` syncs the reason there before it returns, and disconnecting or `weft_prepare_exit` the outcomes of the last 256 groups. The library writes it, since the daemon may be down or frozen.
A daemon reads the rings as it starts, and answers peers from them. The daemon is told of an abort before the sync: a peer that hears it early loses nothing.

**Tests.** `tests/system/test_api_power_cuts.py`.

**Cost.** A side process and two syncs for each abort and each disconnection, unless all groups lie within one host. A disk that hangs delays each by 2 s, once. The file is new, and earlier daemons pass over it.

**Still open.** If the power goes while the rank's client is still connected, and the last acknowledgement is lost too, the sender fails though the receive succeeded. To prevent that, every receive would have to sync before it ends. The rank has then died with its host, so its group fails anyway. That sync has not been tried, and `tests/open_bugs/power_cut_fails_a_delivered_send.py` shows the case.
