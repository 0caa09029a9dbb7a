# W20: no cabling without every host

> **State and trust.** No majority can show which cabling is the latest, so `apply` hears the whole plan first, and hosts outside it announce theirs.

**The problem.** `apply` went ahead once most members had shown a copy. After a restore of the controller and most hosts, it so replaced a confirmed cabling, and exited with 1 although it was in force.

| who must have answered in this term | |
|---|---|
| most members | A majority can come from one backup |
| all members | A host that joined after the backup is no member there |
| every host of the plan | Chosen. [It was rejected before](bugs/n-a-backup-erased-a-drain.md#still-open) for the sake of halls that are half built. They now say `--ignore-silent`, which keeps the other checks that `--force` drops |

A new fabric's first term is no exception, since `new-fabric` can be restored too. Hosts that the term itself added after hearing everyone are one: without that, two applies in a row failed `RecablingTest`.

**A failed apply changes nothing.** Hosts never go back to an older cabling, so nothing can be rolled back. Instead `apply` waits, before it saves, until all who must confirm are answering.
A node can still fail in between, which is now exit status 4. A forced apply keeps its documented 1 for "saved, but unconfirmed".

**The loser** is written as a DOT file before any host is told to replace it. It is not in the record, because two plans of 1 MiB exceed what etcd takes. The record has its path, and the digests of applied cablings, so a restart forgets no rival.

**Tests.** `tests/system/test_restored_cablings.py` and `PartedCablingsTest`. `backups_erase_a_cabling.py` required the second apply to succeed, which no right mend allows. `NoneIsAppliedWhileAHostOfThePlanIsUnheard` is its case.

**The cost.** One dead host holds up an apply until the operator adds the option. The controller's record grows by 13 bytes for each apply.

## Hosts that the backup's plan lacks

If every host of the backup's own plan is restored too, the controller polls nobody who knows of the others. An apply went ahead while they ran, and one that woke later was named nowhere.
On real switches their addresses are only in the cabling that was lost, so they must speak first.

| option | |
|---|---|
| Say hello after a long time with no poll | At 16,384 hosts each is polled once a minute. So either `apply` waits for over a minute, or nearly all say hello anyway. And each hello costs a poll with the config |
| Tell a peer in turn | No load on the controller, but no bound on the time until a restored host is hit. That host would then have to speak unasked too |
| Announce the cabling at a steady pace | Chosen. One small packet, with no reply unless the controller lacks that cabling |

Only hosts whose cabling came from an `apply` announce, since no backup is older than the first. So fabrics that were never recabled send nothing new. The soak does recable some, so those seeds now have more control messages.
The controller asks one holder of each unknown cabling, and hands the copy to the same merge as any other. The later host's number is often another's by then, since `update` takes the lowest that is free. So that poll also goes to where the announcement came from.

`apply` waits until its term has listened for two periods, also with `--ignore-silent`, since those hosts are not silent. A cabling that was announced and could not be fetched holds up an apply like a silent host, and `weft status` lists it.

**A second hole.** A returning cabling with a higher number displaced an apply with only a line in the log, if the controller had restarted in between. It could not be told from one that was built on that apply.
The config now lists the digests of its cabling's last 16 ancestors. Reporting every such displacement was the alternative, and would have raised an alarm after each sound recovery too.

**A search that never ended.** A second reader found two ways. A late announcement of a rival was polled for ever, since its host answered with a cabling of the same number. And where hosts announced but heard no poll, each announcement began the wait anew.
Either way only `--force` could apply, and `weft status` said nothing. Now only the whole cabling counts as an answer, and a fetch ends when its holder shows another. `announcement_fuzzer` checks that every search ends.

**A wrong guess:** that the room for hosts is about the number of hosts. `weft init` leaves room to grow, so an apply after a start took 14 s until the period was capped at 3 s.

**The cost,** with 16,384 stand-ins of `bench/control` on six cores of a machine that was running all of CI, so the times are rough. The controller's processor time is from `schedstat`, over three spans of 6.6 s.

| | first cabling, with no announcements | after an apply |
|---|---|---|
| the controller at rest, in percent of a core | 1.1, 1.2, 1.2 | 13.2, 13.6, 13.8 |
| a drain, in seconds | 1.11, 1.13, 1.15 | 1.05, 1.18, 1.32 |
| datagrams that its socket dropped at rest | 0 | 0 |

An apply straight after a start of the controller takes 6.5 to 6.8 s, against 1.9 to 2.1 s later on. A config grows by up to 84 bytes.

**Tests.** `tests/unit/node/cabling_search_test.cc`, and those on `added` in `test_restored_cablings.py`, which replace `backups_erase_a_cabling.py`.

**Why no mend is left.** If every added host is down or cut off too, all that the controller can reach is just as it was on the day of the backup, when the apply was right. A rule that refused it would have refused it then.
The conflict shows within a period of the first host's return. Merging the two by itself would put in force a cabling that nobody drew, in which two hosts may have one number.
