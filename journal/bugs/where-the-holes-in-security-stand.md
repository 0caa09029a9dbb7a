# Where the recorded holes in security stand, at 0.4.1

> **Bugs of 0.4.0.** Where the recorded holes in security stand.

C1's packets and C9 need features, and stay stated limits.

| | what it was | how it stands |
|---|---|---|
| C2 | a script's `Bearer` header went to any listener | [Mended](s3-the-token-went-to-any-listener.md#bearer-on-a-fabric-that-is-not-shared): no document asks for the header, and the port is held. What crosses the network, etcd's traffic too, is C1 |
| C3 | a tenant with FUSE holds its folder's lock | [No mend is possible](s6-tenant-hangs-the-disk.md#why-the-daemon-cannot-mend-it) without privilege, by two trials |
| C4 | memory charged to the daemon without `userfaultfd` | [Mended](s9-memory-charged-to-the-daemon.md), and so is [a share that never came back](unwatched-memory-counts-for-good.md). One that comes twice if the daemon's container is killed [survived an attempt](s9-memory-charged-to-the-daemon.md#when-the-watches-are-lost) |
| C5 | a share of the disk for each restart | [Mended](s8-tenants-share-of-the-disk.md#across-a-restart) |
| C6 | a descriptor keeps a killed daemon from ending | Open. It [survived an attempt](s7-descriptors-that-never-close.md#an-attempt-a-second-process-that-shares-the-table-of-descriptors), made outside the daemon |
| C7 | a tenant takes a node's port | [Mended](tenant-takes-a-port.md), but for the machine's start |
| C8 | records and the archive | [Mended](s8-tenants-share-of-the-disk.md#the-records-of-transfers), for cancellations too |
| | page tables | Mended: they have [a share](../../docs/service.md#shares) |
| | the successes that a daemon remembers | [Mended](n-dropped-for-recalling-too-much.md#one-share-for-all-successes): they have a share |
| | a tenant's own folder | [Only quotas can bound it](s8-tenants-share-of-the-disk.md#what-a-tenant-writes-itself), by a trial |
| C10 | a cloned daemon repeats nonces | Open. [An attempt worked](cloned-daemon-repeats-nonces.md), but no mend can keep the wire format |
| C11 | 800 users take all places | [No mend is possible](s11-many-user-ids.md) |
| | eight tenants delay another's sends | Narrowed by [a reserve](h50-sends-left-to-a-frozen-daemon.md#a-reserve-of-descriptors): a user waits only behind its own |
| | acknowledgements | [Charged to their tenant](s10-a-tenant-takes-the-link.md#acknowledgements), up to a bound |
| | thousands of groups delay another's error | Mended for [forgotten outcomes](tenants-groups-push-out-anothers-outcome.md), for [waiting groups](tenants-waiting-groups-take-the-packet-thread.md) and for [crowds of operations](many-waiting-messages-delay-another-job.md) |
| C12 | old news after a restart | [Mended](wrong-clock-admits-a-replay.md), but for a reboot |
| | a flood of the controller's port | [Mended](flood-keeps-out-control-messages.md), from any address. An eavesdropper's is C1 |
| | the operator's client exhausts memory | Nothing to keep apart: it is the daemon's own user or root, and can kill the daemon |
| | hosts write each other's frames under the lab's DPDK | Nothing to keep apart: the plane gives that memory only to its own user and root, who hold the key |
