# The NCCL plugin failed its 2,049th connection

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin: `repro_only_2048_of_8192_connections.py`.

**The cause.** A process had one client, which may have 4,096 groups, and a connection takes two.

**The mend.** Each connection leases room in a client (`plugins/nccl/clients.cc`), and the process connects again when all are full.

**The cost.** One of the daemon's 256 clients for every 2,000 connections.

**The test.** `test_a_process_has_more_connections_than_one_client_has_room_for`, in `tests/system/test_nccl_lifetimes.py`.
