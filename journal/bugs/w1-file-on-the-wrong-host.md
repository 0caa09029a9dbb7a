# W1: a file for a host that was not in the plan was saved on another

> **Bugs of 9d21989: names, secrets and tenants.** A name that the plan lacked was read as a number.

**How it showed.** Hosts were called host01 to host04, and host03 left the plan. `weft send --to host03` saved the file on host04, and succeeded.
`weft drain spine1` drained spine02.

**Cause.** `PathSet::host_called` and `NodeId::parse` read a name that the plan lacked as a role and a number, even with leading zeros.

**Fix.** A numbered name means only a node that has no other, and must be spelt as Weft prints it. The first attempt refused all numbered names beside a plan, but a fault must reach a switch that has left it. Every command, the HTTP API, faults,
`weft_find_host` and Python go through these two functions. Reading their callers found four more cases:

- `a-b-c` may be two different links if names have dashes. That is an error now, and `a>b-c` says which.
- `weft drain` took a name for a link even if a spine had just that name. The spine wins, as in other commands.
- The controller drained a switch that had left the plan, which is only a free number.
- The testbed read a fault's target by the names of its own start. It reads the present ones, and refuses a host whose number has changed hands.

**Test.** `tests/system/test_names.py`. The last three cases have no test.

**Cost.** In a fabric with a plan, `host3` or `leaf0` no longer reaches a node of another name, in a scenario either. Lists such as `--hosts 0-3` are still numbers.

**A second reader** read the two functions and their callers in the commands, and found no name that still reaches another node.
