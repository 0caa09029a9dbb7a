# S9, first half: a tenant has memory charged to the daemon (open)

**How it shows.** A tenant gives the daemon buffers that it has never touched. The daemon touches their pages first, so they count against its control group, and not against the job's.

**Cause.** The kernel charges a page of shared memory to whoever first touches it.

**Not mended.** These ways were considered. None was built, and what follows is reasoning, not measurement.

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
