# After a restore, an order can pass over a confirmed one whose holders are all out of reach

> **Bugs of 0.4.0.**

`tests/open_bugs/backups_erase_a_cabling.py` shows it, and it stays open. [Earlier mends](../w20-no-cabling-without-every-host.md) cover every case in which a holder runs, or is in the backup's plan.

**Why no mend is possible.** A node's next message is a function of its files, its clock, its random numbers and the messages that it has had. Take two histories. Both begin with one host, a, and images of its disk, the controller's and the operator's.

1. The machines are switched off, and started from the images at noon. The operator adds c.
2. First b is added, confirms, and is switched off. Then all goes as in the first.

The first is a plain reboot, since the images are the disks. So the apply must succeed there, or no fabric could change after a reboot.
At noon the files and clocks are the same in both. b sends nothing, and switches hold no config. By induction on the messages, the nodes do the same in both, so the apply succeeds in the second too.
`RestoredNodesHearTheSameWhetherOrNotAnOrderWasLost` runs both, and compares every byte and its time.

The argument first had a gap: it restored by copying files, which a node could notice, and an operator may well know of hosts that the backup lacks. But noticing could only refuse the documented recovery, and images leave nothing to notice.

| tried on paper | why it fails |
|---|---|
| Wait for every number that the fabric has room for | Those of hosts that do not exist never answer, so no apply would end |
| Let b's cabling lapse unless it is renewed | Hosts would then need the controller, and the confirmed cabling would be lost all the same |
| Keep the record where no backup reaches | That is etcd, if it is not restored too. It is a fourth copy, and the argument holds again once that is |

What can be done is done: b's cabling is reported within a period of its return, and is kept as a plan that can be applied again.
That plan had no ports' names, so applying it erased them all. It now has those of the controller's `cabling.toml`. The names on cables that only the loser has were in the file that the restore replaced, and no host is told them.
`test_a_cabling_that_is_displaced_on_request_can_be_put_back` checks that. `--ignore-silent` and `--force` can make a rival too, since they ask for just that.

**Drains.** The same two histories, with a drain in place of b's cabling, show that no node can honour a drain while every disk that holds it is out of reach. It holds again when one returns.
`tests/open_bugs/drain_lapses_without_its_holders.py` shows that. To wait for every host would stop a fabric with one dead host after each reboot. [The two ways to lose a drain for good](old-backup-loses-a-drain.md) are mended.

**Rivals that went unreported.** A reading of the code found two cases. A config named only 16 ancestors, and now names 1,024, at 6 bytes for each apply. A controller that had lost its disk knew no rival with a lower version, and now goes by those ancestors.
`ARivalIsReportedAfterManyAppliesAndWithoutTheControllersDisk` failed before that.
