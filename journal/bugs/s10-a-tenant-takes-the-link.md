# S10: a tenant took its host's link

> **Bugs of 9d21989: names, secrets and tenants.** Packets out of turn and control packets were on nobody's account.

**How it showed.** The review of 9d21989 found two ways. Beside a tenant with 500 groups whose timeouts were short, or one that only formed and aborted groups, another user's
all-reduce took many times as long, or timed out.

**Cause.** A tenant's share was kept by scaling its groups' weights, which covered only data sent in turn. A starved operation went ahead of everybody, and so did the first packet of every new group.
Control packets went before all data, from one queue for all users.

**Fix.** In `Turns` a tenant is one class, inside which its groups and its files take turns. It has an outbox of its own, which is emptied in its turns. What cannot wait may still go early, but only while
the tenant is within what a group of the default weight would get. A failed group remembers its user, who pays for the answers that tell of the failure. A tenant with 4,096 control packets waiting announces no
abort, and its peers learn by asking. The operator's packets leave exactly as before.

**Test.** `tests/unit/node/tenants_link_test.cc`. In both of the review's cases the other user's all-reduce now takes 0.10 s, as it does beside one busy group.

**Cost.** A tenant with more queues than its share can serve within their timeouts now times out. Each user's files have weight 1, where all files together had. A tenant's control packets wait for their lane's turn.

**A wrong guess.** At first a tenant's early packets were limited by the weight of its groups. Files, which have weight 1, could then have timed out beside a heavy job, far within their user's share.

**Left, by reading.** Acknowledgements, answers to opens and offers, and news of a group that failed before it had an operation on the host still use the common outbox. Each answers a packet that was
sent within the tenant's share on another host, so this is the crowding of a receiver from many hosts that the threat model names.

**A second tester** ran three tenants' all-reduces and aborts, and two tenants' files, while daemons were killed and paused: with lanes on threads, on links of 5 Mbps, and beside hosts of 0.3.0. Nothing failed.
A tenant with 500 files of short timeouts to a paused host took less than half of the link. The cost showed too: beside a job of weight 256, 500 small files took 12 s, where they had taken 4 s.

## Acknowledgements

They cannot wait for their tenant's turn, since they open windows that all users share at the sender. So the tenant now pays for them with its next data. Its debt is at most eight packets, or its peers could starve its own data.

**Test.** `TenantsLink.AcknowledgementsArePaidForFromTheirTenantsShare`, which fails without the mend. **Cost.** A tenant that sends and receives at once, beside others, sends less by the bytes of its acknowledgements.

**Left.** A tenant whose acknowledgements alone exceed its share still has them sent. Data then keeps half of the link, as beside any control packets.

## More queues than the link serves

**Still open:** `tests/open_bugs/tenants_many_queues_time_out.py`. At 10 Mb/s, 1,000 messages of 8 KB succeed under one tag, and time out after 3 s under a tag each.

**An attempt** let an operation of a crowd count as advancing while it had data to send and none in flight. The script still failed, now at the receiver, which hears of that only by a query for each queue.
By arithmetic those queries and their answers fill this link by themselves. A mend needs one answer for all of a tenant's queues, which is a new packet. The attempt was not kept.
