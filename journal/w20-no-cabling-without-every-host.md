# W20: no cabling without every host

**The problem.** `apply` went ahead once most members had shown a copy. After a restore of the controller and most hosts, it so replaced a confirmed cabling, and exited with 1 although it was in force.

| who must have answered in this term | |
|---|---|
| most members | A majority can come from one backup |
| all members | A host that joined after the backup is no member there |
| every host of the plan | Chosen. [It was rejected before](n-a-backup-erased-a-drain.md#still-open) for the sake of halls that are half built. They now say `--ignore-silent`, which keeps the other checks that `--force` drops |

A new fabric's first term is no exception, since `new-fabric` can be restored too. Hosts that the term itself added after hearing everyone are one: without that, two applies in a row failed `RecablingTest`.

**A failed apply changes nothing.** Hosts never go back to an older cabling, so nothing can be rolled back. Instead `apply` waits, before it saves, until all who must confirm are answering.
A node can still fail in between, which is now exit status 4. A forced apply keeps its documented 1 for "saved, but unconfirmed".

**The loser** is written as a DOT file before any host is told to replace it. It is not in the record, because two plans of 1 MiB exceed what etcd takes. The record has its path, and the digests of applied cablings, so a restart forgets no rival.

**Tests.** `tests/system/test_restored_cablings.py` and `PartedCablingsTest`. `backups_erase_a_cabling.py` required the second apply to succeed, which no right mend allows. `NoneIsAppliedWhileAHostOfThePlanIsUnheard` is its case, and the script now shows what remains.

**The cost.** One dead host holds up an apply until the operator adds the option. The controller's record grows by 13 bytes for each apply.

**Where it stops.** If every host of the backup's own plan is restored too, nothing that remains knows of the others, and an apply goes ahead.
