# A daemon with eight lanes and four planes grew by 66 MB

> **Bugs of 0.4.1.** It was no leak: bursts were filling 32 buffers of 2 MiB for the first time.

**How it showed.** [A storm](../checking-release-0.5.md) objected to the growth (P76), which came in jumps and stayed.

**The trace.** The same seed and shape ran for 40 s on three cores, with a preloaded thread that wrote down `mallinfo2` and `smaps` every second.
The daemon that ran throughout went from 6 MB to 32. Its heap had 7 MB in use at the end, and 5 free. The rest lay in 32 blocks of 2,056 KiB that had been allocated at the start: one `ReceiveBatch` for each lane and plane.
Those are left uninitialised, so a page counts only once a read has been deep enough to reach it. That explains the jumps, and bounds them by 64 MiB. The 66 MB itself did not come again, so that it had the same cause is inferred.

**Wrong guesses:** a leak among groups that had ended, and the allocator's arenas, of which each lane has one.

**Mend.** A lane hands over all that it has read before it reads again, so its planes now share one batch. The bound is 16 MiB. In one run of the same storm, the two daemons that ran throughout ended at 16 and 17 MB, against 31 and 32.
