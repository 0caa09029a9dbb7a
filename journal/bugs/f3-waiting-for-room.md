# F3, and half of S9: waiting for room

> **Bugs of 9d21989: plans and groups.** In a large group, a few operations in flight failed it; schedules that waited were charged to nobody.

**How it showed.** With 16,384 ranks, the ninth all-to-all in flight, or about the 65th reduce-scatter, failed the group with "no room to plan".
And a tenant's operations that waited behind a group's opening were planned but not charged: 469 of them held 1.5 GB.

**The cause.** Every operation was planned as soon as its ranks had come, and charged only when it started. What did not fit then was an error.

**The fix.** A queue's operations are planned and started in order. One is charged as soon as its plan is ready. If it does not fit, the plan is dropped and only its size is kept,
and the operation is planned again once that much has been charged. So at most one plan of a queue is ever uncharged, and only until the next look at it.

Waiting must not make hosts wait for each other in a circle. Within a queue it cannot: the earliest operation that is unfinished anywhere is the first on every host that has it.
Between queues it could, if two hosts filled their budgets with different groups. So the first operation of a queue is treated apart:

- For the operator's clients it always starts, and may overdraw the budget. Their memory is then bounded by the budget and one schedule for each queue.
- A tenant's share stays a hard bound. Half of its ranges and a quarter of its operations are kept for first operations. That is at least eight all-to-alls of 16,384 ranks, each in a group of its own.

Nothing times out behind earlier work of its queue, since the transport already counts that as progress, on any host.

**What was left.** If a tenant's first operations alone exceed its share, the next waits until one ends. Its peers on other hosts are not told that it waits behind work that advances,
and time out if that takes their whole timeout. So do hosts that have each started a different set of them.

That showed behind 2,100 receives whose senders were late. See the end for what has become of it.

**Tests.** `test_api_many_in_flight.py`, for one group and for a budget that other groups hold. Two tests expected the refusal itself, in `test_hostile_clients.py` and `test_tenants.py`.
They now count the operations that have started against the same bounds.

**The cost.** An operation that had to wait is planned twice. In a large group each plan is begun only when the one before has started, which can add 0.2 ms between them. Neither was measured.

**A second reader** read the change and its tests, and found no new fault. A tenant's 4,200 groups on two hosts all finished a barrier that both hosts began in one order. In opposite orders
most timed out, as said above. Killing daemons while operations wait for room was not tried.

## A tenant's many queues

**The fix.** The limit of 2,048 is meant for operations that only wait. So the first of a queue now starts beyond it once another host is known to have it too, by an open or a progress query.
One that finds no room sends such a query to one peer each second, since it may be waiting for room on every host. No packet is new. Both of the second reader's cases now succeed.

**Test.** `test_what_two_hosts_have_goes_on_while_a_users_share_only_waits`.

**The cost.** A tenant with clients on two hosts can have 8,192 operations under way, the bound on its requests. What that costs the packet thread was not measured. Its schedules' memory is bounded as before.

**What is left.** Schedules that fill the tenant's memory still make the next wait, and its peers time out. An operation within one host had no peer to call it, and waited: see the end.

**A second tester** had three hosts start the operations of a tenant's 3,600 groups in different random orders: also while each daemon was killed, and with one host of 0.3.0. All succeeded.
Beside 7,200 operations that waited for a third host, the packet thread was saturated and another user's all-reduce took 3 to 12 times as long. With 0.3.0 it took 3 to 8 times as long, or timed out.

## Operations within one host

**How it showed.** Beside 2,100 receives, a tenant's barrier within one host ended only when those had timed out. It was known from the fix above.

**Fix.** Once its ranks have come, such an operation waits for nobody. So the first of a queue starts beyond the number, as one does that another host has too.

**Test.** `test_operations_that_only_wait_are_bounded_for_each_user`, which used to demand the wait: see [replaced tests](../replaced-tests.md#an-operation-within-one-host).

**Cost.** A tenant can now have 8,192 operations under way with clients on one host alone, though only 2,048 that wait.

## Schedules that fill the share

**How it showed.** A call that found no room waited while the work ahead of it advanced, but its peers were not told, and timed out. And schedules that only waited for late ranks left no room for a barrier whose ranks had all come.
The review of 9d21989 found F3, and this part was known from the first fix.

**Fix.** A host answers a progress query about a call that waits for room, with the progress of the operations that hold the room. No packet is new, and 0.3.2 understands the answer.
It stops answering when those have stood still for half the timeout, so that its peers' errors still name it. And a tenant's share has an eighth more, only for first operations that another host has too, or that lie within one.

**Tests.** `test_tenants_schedules.py`. The script that showed the bug passed, and now shows what is left.

**Cost.** 25 MB more for each tenant at most.

**Still open.** Operations that several hosts have can take that eighth too, and then wait for a third host, or for each other: `tests/open_bugs/tenants_full_schedules_time_out.py`. The bound must stay hard.
A fix would take the plan from an operation that only waits, and resume that later from its workspace, as after a restart. It was not tried: a mistake there could give a wrong sum, where the bug gives an error.

**A tester of that fix** had two hosts start 200 such calls each, and then each other's. All 400 timed out, in waves, since an end counts as progress for those that wait: after four timeouts and a half, against three and a half in 0.3.2.

**A test that starved cores can fail.** Under ThreadSanitizer, `test_what_two_hosts_have_goes_on_while_a_users_share_only_waits[both are]` must end before its waiting calls time out, after 100 s.
A daemon needs about 40 s of processor time for it. On a machine that was loaded five- to tenfold it took 42 to 60 s in four runs, and 83 s with the code before. It is unchanged.

**Two more ways were considered,** and neither was built. A further reserve for small schedules would pass the script, but not a call as large as those that wait. And `Transport::withdraw` can already drop an operation
that has moved no byte, but these have: the hosts that came have exchanged their parts. To resume one, its peers must take new streams from a daemon that has not restarted, which the protocol reads as a lost peer.

**A third attempt** let an operation that another host has too overdraw the share, as long as no other had. The script passed. With one more that waited, that one took the overdraft, and the call timed out as before. It was not kept.
