# F35: a restore without access lists

**How it showed.** A tester of operations restored a shared host's state by plain `tar`. A tenant's new file, into a subfolder that it had before, was saved where it could neither read nor remove it.

**The cause.** Subfolders inherit the tenant's entry when they are made. At each send the daemon sets it again only on `users/UID` itself.

**Still open.** To set it on each folder of the name is unsafe. A tenant can move into its folder any directory that it may write, with whatever lies inside, and a daemon that runs as root
would then let it into others' private directories there. Old files would stay unreadable anyway. This was reasoned, not tried.

No byte is lost. [The service's page](../docs/service.md#several-users) says how to copy the state, and how to mend a copy.
