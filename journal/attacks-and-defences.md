# Attacks and defences

> **State and trust.** Each attack that was considered, what stops it, and its test.

## Attacks, and what stops them

| attack | defence | tested by |
|---|---|---|
| Forge or alter a packet | The receiving host checks one 96-bit AES-GMAC tag, on our header and the payload together. Switches check nothing, so a forgery travels until it reaches a host | `codec_test`, which flips every bit and splices packets at every byte; `test_intruders.py` |
| Wait for a nonce to repeat, which would let an eavesdropper forge | Each start of a host draws a new 60-bit session, which has its own key, and every packet takes the next number, retransmissions too. No disk is involved | `codec_test`; `test_capture.py` |
| Make a host derive and keep keys without end | A packet causes at most one derivation. A key is kept only once a packet has verified under it, and at most 8,192 more than there are hosts. Of the others, 64 bytes stay for each start of a peer's lane, until the fabric's key is rotated | `codec_test` |
| Send from elsewhere | Between switch processes, each link has a connected socket of its own: the kernel drops all but the neighbour's address and port. On an SRv6 network the socket hears only the fabric's interface, and beyond that the tag is the defence | `test_intruders.py` |
| Steer a genuine packet astray | Its destination is under the tag, so other hosts drop it. Switches forward only over their own cables, and a segment list is used up after six hops | the same; the `outsider` fuzzer |
| Replay any packet | A window over each session's counter lets it in once, and only a good tag moves the window | `codec_test`; `test_intruders.py`; the soak |
| Replay data, an acknowledgement or a probe to a host that has restarted | They carry a stream id that the other end drew at random for this stream, and draws anew after a restart. | the `outsider` fuzzer; the soak |
| Replay any other packet to such a host, or deliver one long after it was sent | It is [dated](../docs/protocol.md#freshness), and counts only if it was sent lately and after both hosts last started | `freshness_test`; `replay_test`; `test_intruders.py`; the soak |
| Bring old news of a link, as a host does that wakes from a long pause | Link states are merged by version, and a failure's version is at least its date | `replay_test` |
| Forge or replay a control message | A tag under another subkey. What changes a node must echo a number drawn when it last started | `codec_test`; the `outsider` fuzzer |
| Use a key that has been retired | Nodes forget it within a second of the last step of a rotation, and refuse a file that has it, after a restart too | `test_keys_and_upgrades.py`, `test_stale_copies.py` |
| Drain a link or change the cabling through the HTTP API | It needs the token | `tests/system/` |
| Listen on the controller's port, to get the token or fake an answer | The commands sign each request for one use, and believe only signed replies | `test_token.py` |
| Slow a host with replayed polls, or with requests for fresh status | A host answers each poll once. Requests without the token share one refresh a second | `controller_test`; the same |
| Replay a probe to its prober | It passes the replay window, since copies are evidence about the link. The prober counts each number once and answers nothing, but somebody on a slow cable can so keep it from being marked slow. | the soak |
| Make hosts send the probes of `weft check` | Orders are control messages, and one that starts a round must echo a number that is drawn anew for each. The probes have no tag, so somebody on a cable can make that cable pass the check | not tested |
| Exhaust the controller's memory through its port | A request may have 16 KiB, counted on the wire. Nothing is decompressed, and `Range` is ignored. There are at most 256 connections and 64 MiB of unsent replies | `test_http_limits.py`; `http_test` |
| Hold the controller's port with slow or idle connections | A connection holds no thread, and has 5 s to ask and 30 s to read. The oldest stranger makes room for a newcomer. Requests with the token have their own threads and queue | the same |
| Answer for etcd or a controller without end | Each exchange has one deadline, and a limit of 4 MiB from etcd or 32 MiB from a controller | the same |
| Inject a fault through the port of the testbed's machine agent | TLS 1.3 with a pre-shared key derived from the token. Certificates are refused | `channel_test`; the `channel` fuzzer |
| Make the state root first, and plant a journal that sends the key | A node refuses a state root that another user made or can change. Run by root, it trusts the owner of `key` too | `test_state_root.py` |
| Read received files, on a fabric that is not shared | Each start of a node closes its directory to other users | the same |
| Write outside the received folder | Names with empty, `.` or `..` parts are refused, and symbolic links are never followed | `tests/unit/` |
| Crash the daemon from a client | Every message and extent is checked. Shared memory must be sealed against shrinking, and nothing in it is trusted | the `client` fuzzer |
| Stall the daemon by leaving it memory or descriptors to free | Other threads free them. A client that passes descriptors faster than they close is paused | `test_packet_thread.py` |
| Reach another client's memory | Each client shares memory with the daemon alone. Joining a group needs its id, of which at least 96 bits are secret | the same |
| Read a capture, or connect to a fabric that is not shared | The kernel must vouch for the fabric's user, or root | `test_hostile_clients.py` |
| Join, abort or watch for another user's group, knowing its id; ask about or cancel its transfer | The daemon hashes a tenant's names with its user id and a secret salt, so they mean something else on every host | `test_tenants.py` |
| Have the daemon read a file for a tenant, by changing what a path leads to | It reads through the tenant's own descriptor. After a restart it opens by path only a file that the tenant owns | the same; `./dev service` |
| Read or replace another user's received file | The sending daemon puts the user in the name, and the receiver keeps a folder for each | the same |
| Take all of a daemon's clients, memory for groups, transfers, disk, time or link | [A share of each](../docs/service.md#several-users) | the same |
| Have memory charged to the daemon, by lending it pages that are not allocated, or by punching them out later | Each touch of a hole is caught by `userfaultfd`, and counts against [a share](../docs/service.md#several-users) until that memory is gone | `test_tenants_memory.py` |
| Move received files out of sight, or keep them open, to get a new share of the disk | The daemon keeps a hard link to each, and when that is its last name and nobody has it open, watches the inode until it is gone | `test_tenants_disk.py` |
| Hang the disk's thread with a FIFO or a mount in one's folder | Only regular files are opened, and no mount is entered. A folder is walked by a thread of its tenant's | `locked_fifo_test`; mounts are not tested |
| Use up the daemon's descriptors with deep names, or its threads with many ids | Only a few changed folders are kept open until their sync. A user's threads end when idle, and work goes on without one that cannot start | the same; `worker_test` |
| Pass descriptors that never close | Each user's are closed by threads of its own, and a signal cuts short a socket's lingering. A connection keeps its place until it is closed, and a user with 512 that will not close cannot connect | `test_tenants.py`; `test_tenants_places.py` |
| Keep a daemon from ending by such a descriptor | The last close is made by [a process beside it](../docs/service.md#several-users), which holds no port | `test_tenants_places.py` |
| Take every place for clients, or the disk, with many user ids | The ids that `/etc/subuid` gives one user have one share, and there is a reserve for each user's first clients | the same |
| Forge lines of `weft status` with a reason for an abort | Line breaks and control characters become spaces | the same |
| Crash a node with a bug in another | No peer may trip a check | the `insider`, `health` and `paths` fuzzers |

`./dev fuzz` runs the fuzzers. `outsider` gives an attacker every cable of a live fabric, with
restarts, and then demands that all the work succeeds with the right bytes.

## Where it stops

- **No secrecy.** Payloads, file names and the topology cross the network in the clear. So does the
  token in an HTTP request that you make yourself; the commands sign with it instead. On a network that others can read, run Weft over WireGuard or IPsec, and
  put TLS in front of the API.
- **One key.** A machine that is broken into can speak as any node, spoil any result and fail any
  link. [A rotation](../docs/operations.md#rotating-the-key) shuts it out, if the new file is kept from it and `--ignore-silent` is given once it is
  switched off. The token and the switches' secret, which can only falsify the lab's counters, are not rotated.
  A machine that was installed afresh, was down for two whole rotations, or could not write to its disk, takes a retired key if it is given one. The others shut it out.
- **Forgeries use the network.** Switches hold no key, so whoever can put packets on a host's cable
  can send them along any path, in the priority class too, at that cable's rate. Each costs its
  victim a check of its tag and at most one key derivation. Ports that do not lead to Weft's hosts
  should filter the block `fcbb:bb00::/32`, as at the edge of any SRv6 domain (RFC 8754, section 5).
- **A running daemon must not be cloned,** as by resuming one snapshot of a virtual machine twice.
  Both copies would use the same nonces. Restoring a disk is safe.
- **Whoever is on a cable can slow it or stop it.** Dropping is enough. The network's fields (segments,
  hop limit, traffic class, flow label) and a datagram's timing trailer are not authenticated: by changing them,
  or by racing a copy of a packet ahead of the original, an attacker can move load, shrink windows, or get a healthy link blamed.
  Somebody who can only spoof a neighbour's address can fill that one link's socket.
- **A packet that never arrived can be delivered late,** once, for up to a second after it was sent. A receiver cannot tell that
  from a slow network.
- **Freshness across a restart leans on wall clocks.** If a sender's clock is ahead of the receiver's, what it sent within that lead
  of the receiver's start can be accepted once more. If it is ahead by an hour, that is its packets of the last hour, each
  only in the two seconds in which its date looks right, and only until the two hosts next talk. A clock that is behind, or has been set back, costs a round
  trip. A link's failure outranks news from before the restart of every host only if the clocks differ by less than the age of that
  news; otherwise the link is used until it is found again. None of this can change a result. Run NTP.
- **Status is public** to whoever can reach the controller's port: names of operations, loads and
  errors. The API bounds what strangers can hold, not how often they ask: a flood can get other
  readers without the token a 503, and one of new connections can push out a request that has not
  yet arrived whole. It is off the data path, so flooding it stops no transfer.
- **A diagnosis of a wrong key can be forged,** for a host that is silent anyway, by whoever can spoof its address. And a datagram in a
  controller's name makes a host send 16 bytes back, at most 100 times a second.
- **A management port can be flooded.** A node checks at most 256 datagrams or about 256 KiB before
  it returns to its packets, but genuine control messages may be lost among the rest.
- **A client of the fabric's user is trusted.** It can read the key, and has no share: its files may fill any host's disk.
- **Tenants are kept apart by the daemons,** and by Unix user ids. Whoever has many ids that a host's `/etc/subuid` does not
  give to one owner has many shares there. Each client takes 64 GiB of the daemon's addresses, so places are finite: about 800 unrelated users can together take all that tenants may have.
- **A tenant can still slow the others.** Its operations cost the packet thread time beyond its
  requests, its files queue with theirs for the disk, its traffic can crowd a receiver's link from many
  hosts, and a flood of its connections delays theirs. Each transfer or cancellation leaves 32 bytes in the receiver's archive,
  and a few blocks for a day, outside any share. By forming thousands of groups it can
  make a host forget how another's operation ended, which turns a lost acknowledgement into a timeout.
  By failing thousands it can make a restarted daemon forget why another's rank has gone, which then counts as having left.
  By locking all of the `presence` file it can hide that another's client closed while the daemon was down, and then that client's peers time out too.
- **A tenant can have a share of memory charged to the daemon,** beyond its job's limit, and by restarts of the daemon a little more each time, up to about a second share. Emptying the daemon's runtime directory, as `systemctl stop` does, forgets the count.
  Without `userfaultfd` there is no bound. The daemon's page tables, up to 128 MiB for a client, are outside that share. What a tenant writes into its own folder by itself is for the
  file system's quotas to limit.
- **A daemon that restarts forgets some of a tenant's files,** though they keep their blocks: removed ones that the tenant holds by `O_PATH` or by a mount, and, of one that has thousands,
  small ones if it has moved them out of its folder. That is one share at most for each restart. Where `fs.protected_hardlinks` is off, a tenant can hide a removed file by a link of its own.
- **A tenant who may use FUSE can stop all files to its host,** by holding the lock of a folder, and through that the file system's lock for renames.
- **A tenant can take a port** while the daemon or the controller is down, and so keep it from starting, or give false news to a reader who holds neither the token nor the key. The commands
  give it nothing that it can use, and a shared fabric refuses `Authorization: Bearer`, so that no script comes to depend on sending the token.
- **Disks are checksummed, not signed.** Whoever can write a state directory owns that node.
- The tag and its key derivation are standard ([journal](authentication.md)), but nobody
  from outside has reviewed how we use them.
