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
