# S11: twelve user ids took every place for clients

> **Bugs of 9d21989: names, secrets and tenants.** One user's many ids have one share, and newcomers have a reserve.

**How it showed.** One person with the ids of rootless containers opened idle connections, and no other tenant could connect.

**Cause.** Each id had a share, which is half of what is left.

**Fix.** The ids of one owner in `/etc/subuid` have one `Share`: of places, of the budget for groups and operations, and of the packet thread. That is the only way in which a user without
privilege usually has many. A shared daemon also has 128 places in reserve, for each tenant's first 8 clients; the last 16 are the operator's.

**Test.** `tests/system/test_tenants_places.py`.

**Cost.** A shared daemon may have 384 clients. Containers of one user that each had a share now divide one.

**Left at first.** By arithmetic, about 25 greedy users who are unrelated still take every tenant's place. Shares of the link, of transfers and of the disk are still for each id.

**A second reader** tried what is left. 40 unrelated users kept a newcomer out, where 12 did not, and one owner's ids took 95% of a disk, where one id got 48%.

**The second fix.** `SubordinateIds` names a share by its owner's first id. The disk's ledgers, the places for transfers at both ends, and the link's turns all go by that. The reserve of places is now as large as a process's addresses
and descriptors allow, 1,280, and of the second half of all places a tenant gets only one. By arithmetic it takes about 800 unrelated users to keep a newcomer out.

No number of places is enough for any number of users. To take a place from whoever has most would let a crowd end an honest job, which is worse than a refusal.

**Tests.** `test_hundreds_of_greedy_users_leave_room_for_a_newcomer`, `test_the_ids_of_one_users_containers_have_one_share_of_the_disk` and `FileAdmission.TheIdsOfOneUsersContainersHaveOneShare`.
The link's share by owner has no test of its own.

**Cost.** A shared daemon may have 1,536 clients. A user's containers divide one share of the disk, so one that is now beyond it must remove files before it gets more.

**Still open.** `tests/open_bugs/many_users_take_all_places.py` shows that 950 users keep a newcomer out. Each client takes 64 GiB of the daemon's 128 TiB of addresses, so no daemon can have many more places. The newcomer gets a clear error.

**No mend is possible.** A process has 128 TiB of addresses, so at most 2,048 clients. If more users than that have one each, and each is in a group, the daemon must refuse the next or end a running job, and nothing tells it which job is honest.
To drop idle connections would pass the script, until its users joined a group.
