# Four faults that were first known only by reading

> **Bugs of 9d21989: the controller and keys.** Too large a plan, a hung etcd, a new leaf behind a drain, and an earlier fabric's sends.

Readers of 0.3.1 suspected these. Each was shown by the test that is named.

**A plan that no host would take.** Hosts ignore the pages of a plan of over 1 MiB, but the controller saved and published it, and no order reached them after that. The suspicion was of a limit at 1.2 MB, in a host's outbox, which is never reached.
2,048 hosts need at most 0.4 MB, and it takes about 12,000 with the longest names. Such a plan is now refused (`LargePlanTest`).

**`weft status` did not name an etcd that hangs.** Each call to it holds the controller's lock for a second for each endpoint, and the next follows at once, so the question timed out and the controller seemed down.
While it has no term and its store fails, it now answers from what it knew after the last try (`test_status_names_an_etcd_that_hangs`). Its metrics still wait for the lock.

**A new leaf whose only spine is drained.** `apply` looked only for pairs of leaves that would lose a path, and a new leaf had none to lose. Hosts use a drained link if they have no other, so the drain would not have held.
That now needs `--force` (`RefusesANewLeafWhoseOnlySpineIsDrained`).

**A new fabric resumed the last one's sends**, to whichever host had the receiver's name. A sender's journal now names its fabric, and one of another fabric is removed (`new_fabric_test.cc`). Journals that 0.3.1 wrote name none, and are resumed.

**The cost.** One field in the sender's journal, which 0.3.1 passes over.
