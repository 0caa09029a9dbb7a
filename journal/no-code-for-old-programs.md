# No code for old programs

> **State and trust.** One refusal, by the protocol's version, replaces four ways of working beside earlier releases. What they stored still opens.

**The problem.** Four pieces of code served only older programs, and each was one more case in every change near it. Three known issues arose only beside 0.4.0.

| what went | what an old program meets now |
|---|---|
| Version 6 between library and daemon, and the names of builds in a group's roll call | The daemon refuses the library, and gives both versions. |
| Hosts that name their fabric only in reports, or not at all | The controller learns nothing from them, and `weft status` names them. Two nodes work together only if their fabrics' digests are equal. |
| Configs without a history of drains | Nothing: such a config gets its history as it is loaded, and merging has one case. |
| Version 8 of NCCL's interface | NCCL before 2.26 finds no plugin that it knows. With `NCCL_NET=Weft`, as the manual has it, it does not fall back to sockets. |

## Why the protocol became version 5

The first plan kept version 4, so that 0.4.1 could be upgraded one node at a time. But the names of builds were all that kept a rank of 0.4.0, which ends some collectives alone, out of a job with later ranks.
A controller's refusal would not do, since a daemon goes on with its saved paths. A packet's version does, and needs no new code. Daemons of 0.4.1 also cannot [test cables](testing-what-remains.md), so every drain would have been refused in a mixed fabric.

The cost is one upgrade with the whole fabric stopped, as from 0.3 to 0.4. So P72 now promises upgrades one node at a time from 0.5 on, and not from 0.4.

## Tests

`test_stored_states.py` opens what 0.1, 0.2, 0.3, 0.4.0 and 0.4.1 wrote. `test_keys_and_upgrades.py` has each of its versions one higher, and is otherwise the same.
The tests that built 0.3's examples against today's library went with promises P205 and P334. Those of the refusals stay, in `test_client_versions.py`.
