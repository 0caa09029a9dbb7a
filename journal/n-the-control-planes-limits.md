# The control plane's limits, read for wrong results, losses and leaks

> **State and trust.** Which limits could let a wrong result, a loss or a leak pass.

Mended: [reused disks](w35-a-fabric-claims-its-disks.md), [rival cablings](w20-no-cabling-without-every-host.md), [plans read in part](w36-files-as-people-save-them.md) and [lost access lists](bugs/f35-a-restore-without-access-lists.md).
The rest were judged by reading.

| limit | why it is none of those by default |
|---|---|
| Two tiers, a fixed room, a plan of 1 MiB, 256 drains | Each is refused with an error |
| No paths while the controller and all copies are gone; members leave only by a cabling | Work waits, or times out |
| A drain lapses while all its disks are out of reach, or is confirmed without hosts that joined after a backup | Packets on an unplugged link are sent again, which costs time |
| Events, load history and the oldest lines of a blocked log are dropped | Nothing confirmed them as saved |
| A host with two wrong addresses looks dead; a diagnosis of a wrong key can be forged | It is silent either way |
| A new machine under an old name is that host | The operator says so by the name |
| `init --force` and purging the package remove the key | Both are asked for, and keep received files |
| Forgeries, floods, late packets, wrong clocks, 8,192 windows | They cost time: an operation takes each byte once |
| A fresh machine takes a retired key | The others shut it out |
| One key; a cloned daemon; whoever writes a disk or is the fabric's user | Each needs the operator's own rights |
| All that tenants can do | Sharing is off by default. S6, S8 and S9 stay listed as open bugs |

**Two do leak by default, and are not mended.** Payloads cross the network in the clear, and status is readable by whoever reaches the controller's port. Both need access to the fabric's networks.
The first needs encryption on the data path. Closing the second would break every documented scrape by Prometheus, and the page.
