# S11: twelve user ids took every place for clients

**How it showed.** One person with the ids of rootless containers opened idle connections, and no other tenant could connect.

**Cause.** Each id had a share, which is half of what is left.

**Fix.** The ids of one owner in `/etc/subuid` have one `Share`: of places, of the budget for groups and operations, and of the packet thread. That is the only way in which a user without
privilege usually has many. A shared daemon also has 128 places in reserve, for each tenant's first 8 clients; the last 16 are the operator's.

**Test.** `tests/system/test_tenants_places.py`.

**Cost.** A shared daemon may have 384 clients. Containers of one user that each had a share now divide one.

**Left.** By arithmetic, about 25 greedy users who are unrelated still take every tenant's place. Shares of the link, of transfers and of the disk are still for each id.

**A second reader** tried what is left. 40 unrelated users kept a newcomer out, where 12 did not, and one owner's ids took 95% of a disk, where one id got 48%:
`many_users_keep_everyone_out.py` and `containers_ids_fill_the_disk.py` in `tests/open_bugs/`.
