# S9, first half: a tenant has memory charged to the daemon

> **Bugs of 9d21989: names, secrets and tenants.** A check for holes would not be enough, so the daemon counts those that it fills.

**How it shows.** A tenant gives the daemon buffers that it has never touched. The daemon touches their pages first, so they count against its control group, and not against the job's.

**Cause.** The kernel charges a page of shared memory to whoever first touches it.

**At first not mended.** These ways were considered. The fix is [at the end](#the-fix).

- Have the library touch the pages first. That corrects the account of an honest job, but a tenant need not use the library. It would also commit a reduction's whole workspace, three times its input.
- Have the daemon refuse extents with holes, as well. The tenant can punch holes after the check, and the seal that forbids that would keep a restarted daemon from mapping the memory.
  `SEEK_HOLE` takes a lock that the tenant can hold, and `mincore` takes a page that was swapped out for a hole.
- Register tenants' memory with `userfaultfd`, count the holes that the daemon fills, and drop a client beyond a small allowance. This is the one that would hold. It needs the first change, so it
  turns away the library of 0.2.0; it fails where containers forbid that call; and a hole that the kernel meets while sending gives an error that every sending path must then survive.

**A second reader** tried no fix, and added `tests/open_bugs/tenant_charges_memory_to_the_daemon.py`, which shows it.

**A trial of the third way,** outside the daemon. A user without privilege can register a memfd with `userfaultfd`, but only for faults in user mode. Pages that their owner has allocated cause no fault, which took 0.14 s for 256 MiB.
A hole can still be punched afterwards, and a send from it fails with `EFAULT`, which would lose the other users' packets in the same datagram.

It was not built, for two reasons. The library of 0.3.0 lends untouched pages exactly as an attacker does, so a daemon that refuses them ends the jobs that run through its upgrade, and an allowance that is large enough for
those is the same hole. And pages that the daemon has filled stay on its account after it drops the client, unless it punches them out, which would show an honest client zeros in place of its results.
So it takes two releases: one whose library allocates what it lends, and a later one whose daemon fills no hole at all.

## The fix

The review of 9d21989 found the bug. Both objections above are met by making the allowance a share, like all else that tenants can take, and by counting it for as long as the memory exists.

- A tenant's library allocates what it lends, so an honest job is charged for all of it, and needs none of the share.
- `HoleFiller` registers each tenant's memory with `userfaultfd`, fills every hole that the daemon touches, and counts it. So an older library goes on working: on a machine of 128 GiB, up to 4 GiB.
  What it frees is found by `mincore` and counts no more, unless the machine has anything in swap.
- A client that passes the share has its groups failed, and its user can connect no other. Nothing is punched out: inotify tells when the memfd is gone, and the share then comes back.
- A send that meets a hole fails with `EFAULT`. Both kinds of socket then copy the payloads in user mode, which fills it, and send again.

**Tests.** `test_tenants_memory.py`: two of its tests fail with the daemon of 0.3.1, and one with its library. `hole_filler_test.cc` has the `EFAULT` of the tunnel's socket; that of the SRv6 socket has no test.
The script that showed the bug now passes.

**Cost.** A tenant's reduction takes its whole scratch, three times its input: an all-reduce of 256 MB between two buffers of that size took 1,283 MB in place of 512, and 0.5 s more the first time. Each of its clients takes 1 MB for slots.
An older library's job fails if it needs more than the share. A shared daemon has one more thread. One word was added to the client's memory, `must_allocate_loans`, which 0.3.1 ignores.

**A wrong guess.** `fallocate` was tried first in the library. That charges the right job, but leaves the clearing of the pages to the daemon's packet thread. It remains for kernels before 5.14.

**Left.** The count ended with the daemon: see [the end](#a-share-for-each-restart). Where `userfaultfd` is forbidden nothing is counted.
The daemon's page tables for a client's memory, 128 MiB at most, are not counted.

## A second tester

**A bug that the fix brought.** A thread that met a hole slept until it was filled, and a tenant that punched in a loop nearly always won that race. One ping then held the packet thread for up to 1.4 s, at no cost to the share.
Another user made 18 all-reduces in 6 s, in place of 1,023. Now a piece that has a second fault is left to the kernel until 32 other pieces have had one, and counts meanwhile: 1,043.
The test is `AHoleThatIsPunchedAgainIsLeftToTheKernelForAWhile`. So up to 8 MiB that an older library has freed may count a little longer.

**What held.** With a share of zero, a tenant ran 437 operations of every kind while daemons were killed. Its jobs outlived an upgrade from 0.3.1, with either library. Another user's sums were right while it punched its buffers under two lanes.
The operator's jobs take the memory that they took before.

**More of the cost.** Most of the scratch that is now allocated was never touched. An all-reduce of 32 MB over four hosts takes 193 MB in place of 64, and 1,000 small sends in flight take 313 MB in place of 4.

## A share for each restart

**How it showed.** The count ended with the daemon, and the tenant kept its memory. That was known from the fix above.

**Fix.** `FillNotes` lists each filled piece in the file `fills`, beside the socket, with the identity of its memory and the machine's boot id. The next daemon counts them all.
Memory that is lent to it again is watched as before, and counts once. The end of any other cannot be seen, so it stays on the account.

An inherited overdraft does not bar the tenant's clients, or an honest user would be shut out until the machine restarted. So each daemon allows one more overdraft, until these add up to a second share.

**Tests.** `test_a_restart_gives_no_second_share` fails with 0.3.2, and another test sees that nothing counts twice. In the script that showed it, four daemons now fill 0.9 shares together.

**Cost.** If a job with a library of 0.3.1 or older ends while the daemon is down, its part of the share is lost until the machine restarts or the file is removed. Newer libraries need no share.
The file takes 1 MB for each 128 GiB of the machine. 0.3.2 ignores it.

**Left.** `systemctl stop` removes the runtime directory, and the count with it. Without `userfaultfd` nothing is counted: see [below](#without-userfaultfd).
No fix for that was built. A check by `mincore` is undone by punching afterwards, and a thread's count of page faults does not say whose they were.

**A third tester** ran jobs with the library of 0.3.1 across restarts. Busy or idle, they counted once, and no longer than they lived. No tenant can read or replace `fills`.
Memory that ended while the daemon was down also makes the other tenants' shares smaller. And if the operator then lowers the daemon's limit to less than twice that memory, its tenant is turned away even with a new library, until `fills` is removed.

## Without userfaultfd

**How it showed.** Under a seccomp filter like Docker's, a tenant had any amount filled. It was known from the fix above.

**What cannot work,** by reasoning. `mincore` at the time of a call misses a hole that is punched while the call waits for its peer, and reports no hole at all in a file that its owner has made read-only.
A memfd's ctime moves with every write fault too, so it does not show a punch. The control group's `shmem` and the thread's count of faults give a total, and not whose it is: an attacker could have an honest job stopped.
To refuse all tenants there would end every honest job.

**Fix.** The daemon presumes the worst. `Loans` enters each 2 MiB region that a tenant lends in `MemoryLedger` before it is touched, and it counts until the memory is gone. A call beyond the share is refused untouched, with an error that names `userfaultfd`.
Slots and the ring of messages count as they are used, since they too can be holes: 50 MB for each client.

**Tests.** `test_tenants_in_containers.py`, all of which fail without the fix. The script that showed the bug passes.

**Cost.** There, honest loans count too. So that ordinary jobs fit, tenants may have half of the machine, or of the daemon's control group, where holes alone may have a sixteenth. `LimitRSS=` works as before.
A job that lends over a quarter of either now fails until the operator allows `userfaultfd`, or raises the limit. Memory that a client frees counts until it ends.

**A bug that the fix brought.** The library takes its first GiB in turn, so that a call on a freed buffer is caught, and so a small job soon counted for all of that. A new word, `loans_count_for_good`, now has it take freed offsets first.
There such a call is caught less often, and an earlier library counts for up to 1 GiB more.
The daemon wrote that word into a hole, as it did the name of an adapter, so the library now touches that page first too. `test_the_library_needs_none_of_that_share` caught it.

**A share for each restart, again.** What was only presumed was not passed to the next daemon. That could not see it end, so each honest job that ended during a restart would have cost its user a part of the share.
Now `weft-watches` holds one instance of inotify for a host's daemons in turn, and `fills.presumed` lists the regions by their watches. The next daemon counts exactly those whose watch lives, and sees them end.
**Tests:** `test_restarts_give_no_second_share_and_count_nothing_twice`, which fails without it, and the one after it. **Cost:** one more small process where `userfaultfd` is forbidden, which outlives the daemon until
its tenants' memory is gone. It [can be killed too](#when-the-watches-are-lost).

An outside test of PyTorch found the other side of it. A share depends on who came first, so after a restart the larger of two honest jobs was refused if the smaller called first. The same mend keeps both their counts.
**Test:** `test_tenants_can_lend_what_they_had_in_whatever_order_they_return`, which fails without it. Page tables are still counted afresh, but one share of those maps the machine four times.

**`systemctl stop` gives no share.** That was a misreading. `fills` lies beside the real socket, in the node's folder under `/var/lib/weft`, and `/run/weft` has only links.

### When the watches are lost

**How it showed.** By reading: if `weft-watches` was killed with the daemon, as when their container is replaced, the count started afresh.

**An attempt that was undone.** The next daemon counted all regions in `fills.presumed`. It could not see them end, so it bounded each tenant's part by the machine's shared memory.
That stopped the second share. But an outside test of tenants then restarted the daemon's container in order, while honest jobs ended, on a machine with 300 MB of other shared memory.
One tenant could no longer connect, and a new user's call on 30 MB was refused, for good. No tighter bound helps, since any other program's shared memory looks like an ended job's.

That takes only plain use, whereas no tenant can kill `weft-watches`. So the count starts afresh again.

**Tests.** `test_memory_that_ends_with_all_the_daemons_processes_counts_no_more` fails with the attempt. `tests/open_bugs/lost_watches_give_a_second_share.py` shows the open bug.

## Page tables

A tenant that lends one page in every 2 MiB, and frees it again, leaves the daemon a page table for each: 128 MiB for each client. That was known by reading. The same regions now count against a share of 1/64 of the machine,
or of a quarter of the daemon's control group, until they are unmapped. A client's first GiB is free. One tenant's share maps the machine's memory four times. **Test:** `test_a_tenant_has_a_share_of_the_daemons_page_tables`, which fails without it.
**Cost:** a tenant's call tests one bit for each 2 MiB that it lends.
