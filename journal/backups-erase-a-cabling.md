# After a restore, an order can pass over a confirmed one whose holders are all out of reach

`tests/open_bugs/backups_erase_a_cabling.py` shows it, and it stays open. [Earlier mends](w20-no-cabling-without-every-host.md) cover every case in which a holder runs, or is in the backup's plan.

**Why no mend is possible.** Take two histories. Both begin with one host, a, and a backup of it, the controller and `cabling.toml`.

1. All three are stopped and restored. The operator adds c. This is an ordinary recovery, and the apply must succeed.
2. First b is added, and confirms. It is paused. Then all goes as in the first.

From the restore on, every file and every message that the controller, a and the command can read is the same in both. So any rule gives both the same answer, after the same time.

| tried on paper | why it fails |
|---|---|
| Notice the restore, by a file's time of birth | Both histories have one. It would refuse every apply after every restore, until the operator overrode it with no more knowledge. A disk's image hides it anyway |
| Wait for every number that the fabric has room for | Those of hosts that do not exist never answer, so no apply would end |
| Let b's cabling lapse unless it is renewed | Hosts would then need the controller, and the confirmed cabling would be lost all the same |
| Keep the record where no backup reaches | That is etcd, if it is not restored too. It is a fourth copy, and the argument holds again once that is |

What can be done is done: b's cabling is reported within a period of its return, and is kept as a plan that can be applied again.
That plan had no ports' names, so applying it erased them all. It now has those of the controller's `cabling.toml`. The names on cables that only the loser has were in the file that the restore replaced, and no host is told them.
`test_a_cabling_that_is_displaced_on_request_can_be_put_back` checks that. `--ignore-silent` and `--force` can make a rival too, since they ask for just that.

**Drains.** The same two histories, with a drain in place of b's cabling, show that no node can honour a drain while every disk that holds it is out of reach. It holds again when one returns.
Two narrower cases could be mended, and are not. A backup from before 0.3.2 has no stamps, and a config lists only the last 16 terms that gave orders. Beyond those, versions decide, unless the late copy knows of members that the controller lacks.
A longer list would only move that limit, and would grow every poll.
