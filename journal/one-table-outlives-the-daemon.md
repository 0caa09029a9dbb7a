# One table outlives the daemon

> **Collectives and clients.** One format of checksummed rows replaces five, and what could not go with them.

**The problem.** Successes, ranks, failures, clients and filled pages each had a file with its own layout, checksum, growth and way to survive a death in mid-store. Failures were also noted in each client's memory.
Who had left was known to three structures with three bounds. The soak of the real client ran without the ranks and the failures.

**The rule.** `RecordTable` has rows of 64 bytes, each with a checksum, a serial number and a kind. A record is replaced by adding the new one and then erasing the old. It is passive, so simulated hosts have the same one.
`MembershipTable` alone says who has joined and who has gone: the transport asks it, and so does the check for an id that is used twice. `GroupFailures` keeps a failure while its group has ranks or a host has yet to hear.
The file is `memberships`. A shared daemon's `fills` has the same format, but is a file of its own, since another thread writes it and a reboot must empty it.

| option | why not |
|---|---|
| a log that is compacted | That stops the packet thread for as long as a million members take to write |
| SQLite | The packet thread may make no file call for a request |
| loading earlier ranks into the map | The old ledger took seconds for a million, and so was read in steps. A sorted vector needs no steps |

**What stays.**
- `aborts` and `presence`: clients write and lock those while no daemon runs, and [a tenant may not touch the daemon's table](the-ring-and-the-clients-soak.md#what-was-not-done).
- Clients still repeat their successes to a new daemon. The folder is emptied when the service stops, and a success is claimed in the slot before it is recorded.
- H12. "A peer that joined and is now absent has gone" needs to know that it joined. A rank that left before any exchange cannot be told from a late one without a record, and records are bounded. The bound across a restart rose from 8,192 ranks to 65,536.
- `lab/sim/applications.cc`, but for its imitation of repeated successes. The checkers of the other modes watch its tasks, and it hands hosts what no session can.

**A receive that was posted** and never matched no longer aborts the group when its rank leaves (F40). The library withdraws it. The daemon still aborts if its sender has begun, since that one is promised the reason.

**Cost.** About 470 lines fewer in the transport and the service to clients, and 80 in the client protocol. The table itself is 160 new lines in `core/base`. That is far from the 1,800 hoped for from this and
[the timeouts](one-timeout-for-each-queue.md) together. Much of what is left in `daemon/clients` serves tenants and files.
