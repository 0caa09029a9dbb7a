# A DPDK port that was not ready at the start stayed out until a restart

> **Bugs of 0.4.0.**

**Found** by a reading of the code: each port was opened once.

**Mend.** A thread tries again, at last every 8 s, and each lane takes its queues once the port is open.

**What failed.** At first the sockets that find the leaf's Ethernet address were made when needed. On kernel switches the daemon is in its host's network namespace only while it starts, so they found nothing.

**Cost.** While a port is missing, each lane wakes every 50 ms. It has met only the mock of an adapter. A reload of the driver under an open port still needs a restart.

**Test.** `test_a_port_that_is_not_ready_at_the_start_is_used_once_it_is`, which fails without the mend.
