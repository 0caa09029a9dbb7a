# H17: resource limits killed the application

> **Bugs of 9d21989: clients and departures.** What a frozen daemon would make the library need is taken when a buffer is allocated.

**How it showed.** Under `ulimit -f`, `weft_connect` died of SIGXFSZ. Under `ulimit -d`, the library aborted when it gave up on a frozen daemon.

**The cause.** The shared memory counts as a file of 64 GiB. And to take buffers out of a frozen daemon's reach the library maps them again privately, which counts as data, at a moment when it has no way to fail.

**The mend.** The limit on files is checked before the file is made or written. Where private memory is rationed, `weft_alloc` makes the private mapping at once,
and can refuse; giving up then only moves it into place. Refusing every client under `ulimit -d` would have been simpler, and would shut out jobs that work.

**Tests.** The first two of `tests/system/test_client_limits.py`. `vm.overcommit_memory = 2` takes the same path, and was not tried.

**The cost.** One `getrlimit` for each allocation, and for each input that is copied. Under those limits buffers now count against them.

**A second reader** read the mend and ran its tests, and showed that a process which first sets `ulimit -d` after it has allocated, to less than its buffers, was still aborted by a frozen daemon.

**Its cause** was not the call that we suspected. The kernel grants a private mapping that replaces another, even beyond the limit, and then refuses every later one. So the library had also left the process without memory.

**Its mend.** The private mapping is asked for beside the old one. If it is refused, the buffer stays shared, and only what the unfinished operations use of it moves to shared memory that the daemon does not have.
Inputs are copied, and outputs replaced. The pages at their ends hold other bytes, which other threads may be writing, so those become private.
If not even a page is granted it is copied too, provided that the operations use all that the application has of it.
To reserve every buffer at once, limit or none, would have made the later limit refuse the application's own memory.

**A sibling.** The watchdog's thread took its heap at its first tick, and ended the process if the limit came before that. It now takes it in `weft_connect`.

**The test** is `test_so_they_do_if_the_limit_comes_after_them`. The cost is a copy of the inputs in flight, on that path only. A late `ulimit -v` below the client's 64 GiB, under which the process can map nothing at all, was not tried.

**A second tester** froze the daemon under up to 900 sends and receives of mixed sizes in one buffer, with shared end pages and overlapping inputs, under no limit, 1 GiB and 1 MiB. No byte outside the outputs changed,
and neither side saw what the other then wrote. No thread wrote during the withdrawal, so the window above was not tried.

**A third tester** showed that the mend had brought a worse bug. At first it copied any page that was refused, and then carried over the bytes that had changed. A thread that counted beside the inputs lost counts in every run, and was told nothing
(`test_no_write_beside_a_withdrawn_input_is_lost`). No merge can mend that, since the thread goes on from the old value.

**Open in 0.3.1.** So a process that was refused such a page was aborted, as in 0.3.0, but with advice. To protect the page during the copy would kill the writer, and to leave it shared would let a woken daemon send wrong bytes.

**A fourth tester** counted beside 300 inputs and outputs, with 0 to 50,000 pages left under the limit. Up to 400 the process was aborted with advice, and from 620 on it lost no count.
An all-gather in place is aborted even on a whole buffer, since only its input counts as in use.

## The end pages are taken at the start

**The mend.** When an operation starts on part of a buffer, the pages that it shares with other bytes are mapped privately, out of the way. Giving up only moves them into place, which no limit refuses and which loses no write.
If a mapping is refused at the start, the operation copies its data, as for ordinary memory. The abort is gone.

**Tests.** The third case of `test_so_they_do_if_the_limit_comes_after_them`, and `test_no_write_beside_a_withdrawn_input_is_lost`, which no longer accepts an abort.

**The cost.** One `mmap` at the first use of such a page. Up to 1,024 idle mappings are kept, so a job that repeats its operations pays once. They count as 4 MiB of data, beside those in use. The time was not measured.

**A tester of this fix** counted beside 300 inputs and outputs of all alignments, some in place, after the same pages had served other operations. No count was lost, and the woken daemon wrote nothing.
But after `mlockall(MCL_FUTURE)` the kernel copies a private mapping as it is made, so the pages that were moved into place were old: inputs and counts were lost without a word. Under an early limit a whole buffer
became zeros, which the code of 0.3.1 does in the same way. A view is now unlocked and emptied just before it is moved (`test_a_process_that_locks_its_memory_loses_no_write`). Those pages are then no longer locked.
