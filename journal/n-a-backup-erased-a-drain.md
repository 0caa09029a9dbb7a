# A backup erased a confirmed drain

**How it showed.** The controller and one host were restored from a backup that was older than the other hosts' joining, while those were paused. A second drain was confirmed without them, and erased the first when they woke. A tester of the operator's tools found it in 0.3.0.

**The cause.** The controller believed its list of members once any host showed a copy, even one as old as its own.

**The fix.** A copy that knows a further member, yet has older drains, shows that the histories have parted, so the drains of both are kept. A host refuses a config that has forgotten it, so that the controller gets to see its copy.

**Test.** `test_a_drain_outlives_a_backup_from_before_its_holders_joined`.

**The cost.** An undrain from the other history can be undone, which is the safe side.

**What cannot be mended.** The second drain is still confirmed without the silent hosts, since nothing that answers can tell them from hosts that have never joined. Waiting for most of the plan was considered.
It only moves the limit, and in a hall that is less than half built no order would be confirmed after a restart of the controller.

**A second tester** found two ways in which one of the drains is still erased, as in 0.3.0 (W20, `tests/open_bugs/backups_erase_a_drain.py`). If a cabling is applied before the hosts wake, their copies give no members, and so no sign of another history.
If the lost history has the higher epoch and the controller restarts once more, their drains replace its own. Merging in either case was considered and not built: the first looks like a host that returns to the plan with its old disk,
and the second like a controller that was restored alone, so confirmed undrains would be undone by a single fault. A config would have to name its history.
