# After its host had moved, a process could form no NCCL communicator

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin: `repro_plugin_never_connects_again.py`.

**The cause.** The plugin kept its one client for good, broken or not.

**The mend.** A broken client gives no more [leases](only-2048-of-8192-connections.md), and goes with its last connection.

**The cost.** `listen` can wait up to a minute for a daemon that is down, when it must connect.

**The test.** `test_a_process_connects_again_once_its_socket_is_another_hosts`, in `tests/system/test_nccl_lifetimes.py`.
