# F35: a restore without access lists

> **Bugs of 9d21989: names, secrets and tenants.** Open: a tenant is locked out of its old subfolders.

**How it showed.** A tester of operations restored a shared host's state by plain `tar`. A tenant's new file, into a subfolder that it had before, was saved where it could neither read nor remove it.

**The cause.** Subfolders inherit the tenant's entry when they are made. At each send the daemon sets it again only on `users/UID` itself.

**What would not do.** To set it on each folder of the name is unsafe. A tenant can move into its folder any directory that it may write, with whatever lies inside, and a daemon that runs as root
would then let it into others' private directories there. Old files would stay unreadable anyway. This was reasoned, not tried.

**The mend.** A tenant cannot remove the list of `users/UID`, so its absence shows a restore. The daemon then gives the tenant the files that `transfers/held` has links to, and each subfolder that holds nothing
but those and the tenant's own, which reveals nothing. Any other subfolder of the daemon's user makes sends to that tenant fail with the cause. So does a copy that has lost its hard links too, if the tenant has files in subfolders.

**Test.** `tests/system/test_restored_access_lists.py`. **The cost.** One more look at the folder's list for each file of a tenant, and one walk after such a restore.
