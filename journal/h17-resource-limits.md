# H17: resource limits killed the application

**How it showed.** Under `ulimit -f`, `weft_connect` died of SIGXFSZ. Under `ulimit -d`, the library aborted when it gave up on a frozen daemon.

**The cause.** The shared memory counts as a file of 64 GiB. And to take buffers out of a frozen daemon's reach the library maps them again privately, which counts as data, at a moment when it has no way to fail.

**The mend.** The limit on files is checked before the file is made or written. Where private memory is rationed, `weft_alloc` makes the private mapping at once,
and can refuse; giving up then only moves it into place. Refusing every client under `ulimit -d` would have been simpler, and would shut out jobs that work.

**Tests.** The first two of `tests/system/test_client_limits.py`. `vm.overcommit_memory = 2` takes the same path, and was not tried.

**What remains.** A process that first sets `ulimit -d` after it has allocated, to less than its buffers, and then meets a frozen daemon, is still aborted.

**The cost.** One `getrlimit` for each allocation, and for each input that is copied. Under those limits buffers now count against them.

**A second reader** read the mend and ran its tests, and found no new fault. `tests/open_bugs/late_data_limit_aborts.py` shows what remains.
