# Turned away after a restart

> **Bugs of 9d21989: names, secrets and tenants.** A new daemon keeps the places that each user had.

**How it showed.** A tester of the clients gave one tenant 112 clients and then another 64, and restarted their daemon. 9 to 15 of the first never got back in, and its job failed.

**The cause.** A share depends on who came first. With the second tenant back first, the other's was only 96.

**The fix.** A shared daemon notes how many clients each share has, in the file `seats` beside its socket. The next keeps those places for 30 s: their user gets them without question, and
for all others they count as taken. So nobody can hold what it could not have held without the restart. To believe a client that says it is returning would have given any tenant 128.

**The test** is `test_tenants_get_what_they_had_in_whatever_order_they_return`.

**The cost.** For those 30 s, the places of clients that have ended still make others' shares smaller. The reserve for a tenant's first 8 remains.

**Where it stops.** Places are kept for a user, not for a client. A user at its limit, on a private daemon too, can lose one to a newcomer of its own. A client that is stopped for over 30 s returns
as a newcomer. A daemon of 0.3.2 leaves no notes, so the restart that upgrades it has none.

**A second tester** restarted a daemon nine times under three tenants' jobs, of 206 ranks there, and none failed. Subordinate ids, a full disk and a damaged file did no lasting harm.
The cost is real: after `weft down` and `weft up` of a host whose 256 places were all taken, a newcomer got 8 for 30 s, and then 128. Each restart begins those 30 s anew.

**A try that failed.** A new process's share was made to count the living processes whose ranks the daemon still awaits. The newcomer still got in: it was of a process that had returned.

## A place for each process

**Mend.** Each record now names the client's process, on private daemons too, and a reserved place goes only to that process. The places of processes that have ended are free at once.

**Tests.** `test_a_new_process_does_not_get_the_place_of_one_that_has_yet_to_return`, and `ReservedPlacesTest`. The script that showed the bug passes.

**Cost.** A process that lives, and does not come back, keeps its place for the 30 s. Processes of one user in a namespace that the daemon cannot see into count as one.

### Places that stayed reserved for nobody

**How it showed.** An outside test of the operator's tools upgraded a daemon of 0.4.0 that had 120 clients of one tenant. For 30 s the restarted job got only 8. So did the next job after a process had returned, closed its clients and lived on.

**Cause.** The records of 0.4.0 name no process, and were taken for those of an unseen one. A place stayed reserved even after its client had ended in order. By reading, a process's number also counted after a reboot.

**Mend.** A record without a process serves any of its user, as in 0.4.0. A client that ends in order frees its place, and records name the boot.

**Tests.** The last two of `ReservedPlacesTest`. The script that showed the bug passes in both cases.

### Short connections used up a job's places

**How it showed.** An outside test of tenants restarted a daemon in a PID namespace of its own, beside a paused job with 119 clients. Another process of that user connected and closed 120 times, and only 97 of the job's came back.

**Cause.** All unseen processes of a user count as one, so each orderly end freed one of the job's places.

**Mend.** An unseen client's end frees no reserved place. **Cost.** Such a place stays with its user for the 30 s. **Test.** `ReservedPlacesTest.ShortConnectionsOfUnseenProcessesFreeNoPlace`, which fails without the mend.
