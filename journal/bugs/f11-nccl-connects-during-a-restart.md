# F11: a daemon's restart failed NCCL's next client

> **Bugs of 9d21989: clients and departures.** The plugin waits for a daemon that it has met before.

**How it showed.** A process's 59th connection failed with `ncclSystemError` if it was made while the daemon restarted.

**The cause.** It needed a further client, and `weft_connect` fails at once where no daemon listens.

**The mend.** The plugin's first client has found a daemon, so a later one tries again for as long as the plugin's timeout, on a thread of its own ([H12](h12-nccl-and-a-peer-that-is-gone.md)).
It does not hold the plugin's lock meanwhile, which would block every other call.

**Test.** `test_a_further_client_waits_for_a_restart` in `tests/system/test_nccl_plugin.py`. **The cost.** A daemon that has no place for another client is asked again until the timeout, too.

**A second reader** restarted both daemons among hundreds of new connections, and none failed.
