# H12: NCCL was not told of a peer that was gone

> **Bugs of 9d21989: clients and departures.** A ledger of ranks outlives the daemon, a listener joins a group at once, and no call waits for the daemon.

**How it showed.** `test` stayed pending for up to 30 minutes when the other end (1) closed, (2) died before `accept`, (3) died while our daemon restarted,
or (4) died while its own did. `connect` and `accept` blocked while the daemon was down, and `closeRecv` while it was frozen.

**The causes, and their mends.**

1. Leaving was told to nobody: see [H2](h2-a-rank-that-leaves.md).
2. A listener knows no roster, so its daemon knew nothing of it. It now joins a second group at once, in which the sender waits for a message that never comes (`plugins/nccl/presence.h`).
3. The news of a death is sent four times in 84 round trips, and the first roll call came after 225 s. Roll calls are now at most a second apart.
4. The new daemon could not tell a dead rank from a late one. A mapped file beside the socket now says which process each rank belongs to, and which ranks
   have gone (`src/daemon/clients/membership_table.h`). A rank that left while no daemon ran says so when its client reconnects.
   To call a rank dead because it has not reconnected after some seconds would fail a job whose process was merely stopped.

Calls that wait for the daemon now run on threads of their own (`plugins/nccl/errand.h`), and `connect` and `accept` ask to be called again.
A message now finishes only after the connection's greeting, since closing in between aborted the greeting and failed a delivered send. That last race has no test: it was seen in 2 of 936 connections.

**Tests.** `tests/system/test_departures.py` for 3 and 4, and `tests/system/test_nccl_plugin.py` for the rest.

**The cost.** A connection takes one more group, and a client holds 52 connections and not 58. Each `listen`, `connect`, look of `accept` and close starts a thread. The ledger is 192 KiB.

**A second reader** broke it in three ways, each now mended, with a test that failed before.

- A daemon that came back in another PID namespace looked up the old process ids there, and called a stopped rank dead. Such entries now hold only in the namespace that
  wrote them. So a rank that dies during such a move leaves its peers to time out.
- The roll call that now opens a group is one more request, for which the plugin had left no room. With eight long sends on each of 55 connections that were not yet accepted, `isend` failed.
- If a receiver had posted more receives than there were sends, the sender's closing also failed those that had arrived and had not yet been tested.

553 connections that each closed straight after one message, under 10% loss and restarts, had no error. Under ThreadSanitizer the plugin's tests pass, with reports only where
glibc frees the thread-local storage of a detached thread, under a lock that the sanitizer cannot see.

**A process is not a client.** The second reader also showed that peers still waited out their timeout for a rank that closed its client while the daemon was down and lived on, or that died in a PID namespace
which the daemon cannot see. Each client now locks a byte of an empty file beside the socket, and names it in its hello (`src/client_protocol/presence.h`). The ledger notes the byte, and the next daemon tests it.
The client opens the file itself: a descriptor sent to a tenant that never reads would count against the daemon's user. Two siblings were mended with it: a client that had given up on a frozen daemon,
and one that left more than 256 groups while its daemon was down. Each has a test in `test_departures.py`. It costs a descriptor for each client, and the ledger is 320 KiB.

**A departure was forgotten** after 8,192 others, of any user: 341 process groups of PyTorch with eight ranks on the host. It is now kept for as long as the group's id, which is for 65,536 groups of the same user, at 48 bytes a rank.

**What remains** is that bound, and the ledger's 8,192 across a restart (`tests/open_bugs/departure_goes_unheard.py`). A host with bounded memory cannot tell a rank that it has forgotten from one that has yet to join.
It could drop a record safely once all the group's other ranks have gone, or have been told. But either takes a packet for every pair of hosts at the end of every group, and neither reaches a rank that has yet to join.
A client that cannot open the file is still known only by its process.

**No fix can be complete.** Let a rank join and leave before its peer has joined, and let enough groups follow. There are more sets of departed ids than states of the hosts' memory, so for some id the hosts are in
the same state whether its rank has left or has yet to come. They must answer both alike, and the late rank must not be called gone. These partial fixes were weighed for 0.3.3, and none was built:

- *Tell the group's hosts when a record is dropped.* That helps a peer that had joined by then. But every record is dropped in the end, so each join would cost a packet, an answer and retries for every host of an old group, whose roster would have to be kept, on disk too.
- *Let idle peers ask now and then.* A user can form 65,536 groups in seconds, so no period is safe.
- *Call a rank gone if the asker has met it and its host does not know it.* After a restart with an empty disk, that is also true of a rank whose process is merely stopped.
- *Drop the records of one-host groups first.* The script would pass, and the bug would stay.

**Narrowed for 0.4.1.** The ledger's 65,536 rows were shared, so any user could push out another's before a restart. Now the user with the most loses its oldest (`NextDaemon.HearsOfADepartureHoweverManyOfAnotherUsersFollowed`).
A peer that has the rank's incarnation, from this group or its parent, also hears "unknown", which [counts as unreachable](restarts-put-off-a-search-for-senders.md). What is left is the case of the proof above.
To count it out: n groups have 2^n sets of departures, and each two sets need different answers for some id, so n groups take n bits. An application may choose its ids, so they have no order or date by which a host could call all older ones gone.

**A second tester** tried for a false departure: 556 groups of ranks with both libraries, among 64 restarts that drew a daemon of 0.3.0 or 0.3.1, with a rank stopped through each and `presence` removed in a quarter. None failed.
