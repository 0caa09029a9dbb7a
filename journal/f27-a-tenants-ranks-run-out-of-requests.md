# F27: a tenant's ranks run out of requests

**How it showed.** A tester of the clients had eight ranks of a tenant on one host start 300 all-reduces in each of five groups. The groups failed with "too many operations in flight", where the calls should wait their turn.

**Cause.** A tenant has 8,192 requests on a host. The backend rationed each connection alone, and a process has up to eight.

**Fix, in part.** Once a process has 512 calls in flight, a queue may have only 32. Each can still advance, so this cannot deadlock.

**Test.** `groups_share_the_requests_of_one_client`.

**Cost.** In such a process a call starts, and its timeout with it, only when fewer than 32 are before it in its queue.

**Still open.** A process cannot see what the others have in flight. So about 15 busy ranks on a host still pass the limit, and fewer do with hundreds of tags or peers each.
The daemon would have to hand a request back, to be given again in order, which changes its protocol with the library. That was not tried. The script is `tenants_ranks_run_out_of_requests.py`.

**A second tester** ran hundreds of messages, gathers and all-reduces in one group while 1,200 calls of other groups were stuck, and found no deadlock.
