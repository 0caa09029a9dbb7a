# Several users on one daemon

> **The two drivers.** Users share a daemon without the key: their names are hashed apart, files go by descriptor and access list, and each may hold no more than it leaves.

**The problem.** Applications had to run as the fabric's user, so any job could read the key and forge any host's packets.
Opening the socket to all would have been one line. Reading the daemon as an attacker found what would then have been open:

| a user could have | because |
|---|---|
| joined another's group on any host, and been sent its tensors | a group's id was its only secret, and PyTorch shares it through a store that anybody can read |
| cancelled, or used up in advance, another's transfer | identities such as `step9` belonged to the host |
| replaced and read another's received files | there was one folder |
| had the daemon read the key for it | the daemon checked a descriptor, but then opened the path, and compared only a hash of inode, size and time of change |
| kept everybody out, with one message | one thread closed all descriptors, and closing a socket with `SO_LINGER` waits as long as its maker likes |
| taken the link | each group had a weight, and groups are free |

## Names

| option | |
|---|---|
| Send the user in each open, and key every table by it | Exact, but it touches every map in the transport, the archive's 32-byte entries and the wire, for a matter that only the daemon's edge knows about. |
| Hash the name with the user id | The ids are 64 bits. A group's is shown by `weft status` and a transfer's can be guessed, so an attacker could search offline for a name of its own with the same hash: 2^64 tries for one target, but 2^47 against 100,000 guessable identities. |
| The same, keyed by the fabric's key | Changing the key would rename every running group and every saved transfer. |
| The same, keyed by a salt that never changes | Chosen. Nothing can be computed offline, and the transport learns nothing new. The operator's names are as they were. |

A file's name does carry its user on the wire, since the receiver must know whose folder it goes in. It is written in a form that
an older daemon refuses, and not in a new field, which that daemon would have ignored, putting a tenant's file among the operator's.

## Files without privilege

A daemon that runs as root could open sources as the user and give received files away. It also parses packets from the network, so
it stays without privilege: it reads through the client's descriptor, and grants received files by access control lists.
The price is that a private file cannot be opened again after a restart unless its application still waits.

## Shares

Fixed quotas need somebody to know how many users there will be. Switches solve the same problem for a shared buffer with a dynamic
threshold (Choudhury and Hahne, 1998): a queue may hold no more than is free. One function applies it to clients, transfers and
the disk. Memory for groups has no common pool to divide, so there a tenant has a fixed budget.

Closing descriptors on a pool of threads that grows was not enough: a user could use up the pool's 1,100 threads, and a refused
connection must be closed too, with whatever lingering sockets its unread messages hold. A timer's signal now ends that wait.

One attack was found only by trying. The first budget allowed 8,192 operations, so that eight ranks could each use all their slots.
Operations whose peers never came then slowed another user badly, because the transport asks every operation for each packet. On a
busy machine, with links of 100 Mb/s, three all-reduces of 2 MB took these times:

| another user's waiting operations | 0 | 2,000 | 8,000 |
|---|---|---|---|
| seconds | 0.18, 0.18, 0.18 | 0.21, 0.20, 0.19 | 6.3, 1.7, 0.5 |

So a tenant may have 2,048. Faster links will feel even those. The real mend is a list of the operations that are ready to send,
which has not been built.

A share brought back a defect that [had been mended for the operator](places-at-a-receiver.md). When a tenant's host died with the tenant's whole
share of a receiver, its other hosts were refused until those transfers timed out. A tenant at its share now gives up its own stalled transfers first.

No other option here was measured against another; the choices were made by reading. Each attack is a test in
`tests/system/test_tenants.py`, and [the threat model](../docs/threat-model.md#where-it-stops) lists those that remain.
