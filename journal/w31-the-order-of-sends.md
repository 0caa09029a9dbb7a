# Sends to one name took effect in any order (W31)

> **State and trust.** Five things reordered one client's sends to a name, so its daemon now takes their turns in order.

**How it showed.** One thread sent step 1 and then step 2 under one name. Both said OK, and the name held step 1, for one pair in ten with no fault.
The soak missed it, because its scripts waited for each send before the next, and its checker knew no order of calls.

**Causes.** The receiver numbers turns as requests reach it, and five things reordered or unordered them:

| where | mend |
|---|---|
| an order that was offered a place left the line, and a later one could pass it | the next for that name stays in line until the first is given again |
| sources are examined on a pool of threads | an examined order waits for earlier ones to its name |
| each send asked for its turn on its own timer | `SendOrder`: a send accepts only a turn that it asked for after all earlier ones had theirs |
| a restarted sender without the journal took a second, later turn | the turn is also kept in the client's memory |
| a receiver could not order turns of two past incarnations, and refused the later send | the sender lists the incarnations that it knows to be earlier |

A placed file now also keeps the name's lock until its rename is synced. Otherwise a power cut could keep the next send's note and undo the rename. That was found by reading; its test is `TheLastIsSavedAfterAPowerCutBetweenTwoRenames`.

**Options not built.**
- *One send at a time for each name.* Both would succeed, but a small late file would wait for a large early one, or for a day behind one that nobody waits for.
- *Wait until the earlier turn is journaled.* That costs a sync for each send in a chain, and does not survive a lost disk.
- *A number from the client in each offer.* The receiver would need to keep one for each client and name for good, and the archive has no room for it.

**Cost.** A lone send sends and writes what it did before. Each further send to a name waits one round trip for each earlier one that has no turn yet.
A client's memory grows by 128 KiB. An earlier send that is overtaken still ends with `WEFT_ABORTED`.

**Tests.** `weft soak --overlaps`, `test_send_order.py`, and the first four tests in `file_order_test.cc`.

**Three seeds that then failed** were faults of the checker of shared names.
In 13669 and 15127 the newest call reused the identity of a send that had been overtaken, and such an identity stays refused. The checker now allows that case alone.
In 1011 of `--slow-disks`, eight sends to one name queued at a saturated disk, and the last ended 2,204 round trips after its call, against a limit of 2,065. In 0.3, which saved one file fewer, it took 1,987.
A disk's queue is progress, so a send's limit now also runs from the last delivery of another file to its name.
