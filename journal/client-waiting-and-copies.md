# How a rank waits, and how its bytes are copied

> **Collectives and clients.** How a rank waits, and how its bytes are copied.

**Problem.** 2,048 ranks may share one machine with their daemons, so waiting must cost nothing; yet a
small operation should not be slow. And any pointer must work, or fail clearly.

A caller sends its own message and sleeps on a futex in its slot, which the daemon wakes directly. A
reply on the socket would have needed a reader thread, and so a second wake-up for each operation. Ordinary
memory is copied with `pwrite` and `pread` on the shared file, which turn a bad pointer into an error.

Both choices have an obvious rival: spin a little before sleeping, and copy with `memcpy`. ac1f743 has
both (100 us of spinning), and cf85b22 neither. They affect different rows of
`bench/client_costs.py build/weft`, which runs on an unshaped fabric.

These are ranges over three runs of each, in turn, on a 32-core machine under a load of 55 to 80. They are
hints, not claims: the first rows vary fivefold from run to run.

| one all-reduce | sleep, kernel copy | spin, `memcpy` |
|---|---|---|
| 8 B, 1 rank | 9 to 42 us | 26 to 37 us |
| 8 B, 8 ranks on one host | 299 to 803 us | 779 to 1,005 us |
| 8 B, 8 hosts of 8 ranks | 4.2 to 5.3 ms | 7.5 to 8.5 ms |
| the ranks' CPU time in that case | 9 to 13 s | 22 to 26 s |
| 32 MiB, 1 rank, allocated | 10.9 to 11.3 ms | 12.0 to 13.5 ms |
| the same, in place | 26 to 35 ms | 22 to 23 ms |
| 32 MiB, 1 rank, ordinary memory | 45 to 63 ms | 32 to 35 ms |

**Spinning lost** where ranks outnumber cores, which is our case: it takes the core that the daemon needs.

**`memcpy` won,** by more than expected. It is now used for in-place outputs in the allocator's memory,
where the pointer is known to be good. Ordinary memory keeps the kernel's copy: a freed or GPU pointer
gives an error there instead of a crash, and whoever needs the speed can avoid the copy altogether with
`weft_alloc`.
