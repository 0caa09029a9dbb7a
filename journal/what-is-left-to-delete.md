# What is left to delete

> **Collectives and clients.** The transport and the service to clients held 175 lines of duplicates, and what the real client's soak draws.

**The problem.** `daemon/clients`, `core/health` and `core/transport` had 18,987 lines, against a limit of 17,000. The guess was that 1,400 outside health were mechanisms that do one job twice. It was wrong: 175 have gone.

| now one | lines fewer |
|---|---|
| four indexes by age, as `LruMap`, which is itself 57 new lines in `core/base` | 47 |
| three ways to send a datagram, two searches for a closed gate, and dead code | 49 |
| five ways to answer a question, and three for a rank to go | 55 |
| two records of a file's order, and jobs that need no second turn | 24 |

Ten modes of the soak gave the same counts of tasks, packets and replays before and after, in 100 seeds each.

These look alike, and stay. They were judged by reading, and none was built.

| pair | why both |
|---|---|
| announcements and reminders of a failure | The first takes round trips, and the second outlasts outages and restarts |
| `Outcomes` and `SuccessLog` | Each lane has the first. Only the second outlives the daemon |
| the queues of the transport and of the library | A client need not use the library |
| process ids and the presence file | Either may be unknown across containers |
| `Closer`, its process, and `Reclaimer` | A close can hang for ever, and so needs many threads and another process. Unmapping keeps to one thread |
| `Line`, `Turns` and `Senders` | They order operations, groups and streams, and keep a packet's cost from growing with those that wait |

The rest of the gap would take a feature, such as `--shared` with its guards.

## What the real client meets in the soak

`--clients` has one plane and lane, even calls, and faults of hosts. `--elastic` has planes, lanes and survivors. `--clients --combined` adds bursts and slow receivers, up to three planes and lanes,
eight kinds of fault on links, dead switches, uneven and rooted calls, barriers, tags and named algorithms. Of 8,000 seeds from 771,000,000, with 2.7 million calls and 2,818 changes of plan, none failed. It has no planted bug yet.

Only the imitation meets files and disks, floats, hosts with different settings or calls, ranks that rejoin under an old id, replays, recablings, foreign traffic and fast links.
