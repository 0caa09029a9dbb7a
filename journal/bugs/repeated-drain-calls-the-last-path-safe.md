# A repeated `weft drain` called the last healthy path safe to work on

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_repeated_drain_calls_the_last_path_safe.py`.

**The cause.** The check looked for pairs that the order newly cut, and a repeated order changes nothing.

**The mend.** `LastPaths` asks about the resulting state: whether two hosts have no undrained path, and a working one through the part. So a cut elsewhere holds up no repair.
The question is put again once the hosts have confirmed, since a path may fail meanwhile, or a late host may show other drains. A forced drain no longer says "safe" of a path that is needed, and `weft status` names one. A drain of a cable that the plan lacks is refused.

**The cost.** A drain takes one more round of reports. `weft status` exits with 1 while a drained path is needed, and works out the paths whenever anything is drained.

**The test.** `DrainApplyAndStatusAgreeWithTheListOfPaths`, in `tests/unit/node/last_paths_test.cc`, judges random failures and orders by a list of every path.
