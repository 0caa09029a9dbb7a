# An unforced `apply` added a host whose only way to another was a drained port

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_apply_puts_data_on_a_drained_port.py`.

**The cause.** New pairs were compared only by their racks.

**The mend.** `apply` asks [the same question](repeated-drain-calls-the-last-path-safe.md) as a drain, of racks and of hosts.

**The cost.** It works out the paths a few more times, if anything is drained.

**The test.** `DrainApplyAndStatusAgreeWithTheListOfPaths`, in `tests/unit/node/last_paths_test.cc`, judges random failures and orders by a list of every path.
