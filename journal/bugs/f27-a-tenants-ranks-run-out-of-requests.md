# F27: a tenant's ranks run out of requests

> **Bugs of 9d21989: PyTorch and Python.** Eight busy ranks now fit in a tenant's requests. Open: many more do not.

**How it showed.** A tester of the clients had eight ranks of a tenant on one host start 300 all-reduces in each of five groups. The groups failed with "too many operations in flight", where the calls should wait their turn.

**Cause.** A tenant has 8,192 requests on a host. The backend rationed each connection alone, and a process has up to eight.

**Fix, in part.** Once a process has 512 calls in flight, a queue may have only 32. Each can still advance, so this cannot deadlock.

**Test.** `groups_share_the_requests_of_one_client`.

**Cost.** In such a process a call starts, and its timeout with it, only when fewer than 32 are before it in its queue.

**Still open.** A process cannot see what the others have in flight. So about 15 busy ranks on a host still pass the limit, and fewer do with hundreds of tags or peers each.
The daemon would have to hand a request back, to be given again in order, which changes its protocol with the library. That was not tried. The script is `tenants_ranks_run_out_of_requests.py`.

**A second tester** ran hundreds of messages, gathers and all-reduces in one group while 1,200 calls of other groups were stuck, and found no deadlock.

## Further calls wait for room

**How it showed.** Once a tenant's clients had 8,192 requests in flight, the next call failed its group.

**Mend.** That bound was for the packet thread's time, since the daemon looked at all of a group's calls at once. [It no longer does](many-waiting-messages-delay-another-job.md). So further calls now wait for room, as those beyond 2,048 always did.
Operations under way have a bound of their own, 16,384. The requests are bounded only for their memory, at all the slots of eight clients: 278,528.

**Cost.** About 1 KB of the daemon's memory for each waiting request, by their structures' sizes.

**Test.** `test_a_tenants_calls_beyond_its_share_wait_their_turn`.

**Still open** beyond that number, which takes nine processes with some 32,000 tags or groups each: `tests/open_bugs/tenants_further_call_fails.py`.

**An attempt.** The daemon was made to stop reading a client that had over 32 requests once its tenant's were used up. The ninth client's calls then waited, and none failed. But the daemon no longer heard its pings, so a library would take it for frozen and fail all its groups.
Nor did the daemon notice that client's end, so its peers would wait out their timeouts. That is worse than the error, and was not kept.
Nor can the bound simply go: each full client took 32 MB of the daemon's memory, which is 4 GB for one tenant's 128. The daemon would have to hand requests back, which changes its protocol with the library.
