# S7: descriptors that never closed locked everybody out, and kept the daemon from ending

> **Bugs of 9d21989: names, secrets and tenants.** Tenants' descriptors are closed on their own account, and last by another process.

**How it showed.** After 256 connections of one tenant, nobody could connect. After one descriptor, a killed daemon kept its ports, and no other could start.

**Cause.** The last close of a pipe takes a lock that a tenant can hold, and no signal ends the wait. Connections with such a pipe in an unread message were closed by threads that all users
shared, and the daemon stopped accepting when 256 waited. A thread in that state also keeps its process, and all its descriptors, alive.

**Fix.** A tenant's connection is closed by that tenant's threads, 32 at most, and keeps its seat until then. Connections that are turned away have no seat, so a tenant with 512
descriptors waiting is refused by the kernel, through the socket's access control list (`Door`). The last close is made in another process, the keeper, which has a second reference to the listening
socket, to each tenant's connection, and to each descriptor that the daemon has read. So unread messages do not hold up a dying daemon either. A thread with a table of descriptors
of its own was not enough, by reasoning: the ports would be freed, but systemd would never learn that the process had ended.

**Test.** `tests/system/test_tenants_places.py`.

**Cost.** A shared daemon has a second process, and its unit `KillMode=process`. Each tenant's connection and passed descriptor costs a socket pair and two messages; not measured.

**Left, by reading.** A descriptor is the daemon's alone while its message is handled, and for longer if the keeper is far behind; a daemon that is killed just then can still be held.
A tenant who may use FUSE can make any close of its file wait, not only the last. A list holds about 500 users on ext4, so somebody with more ids cannot be barred under all of them.

**A second reader** killed the keeper, and the daemon went on serving tenants. The keeper ended with its daemon, whether that was killed or stopped. A tenant that connects and disconnects 3,000 times without a pause
is often told that it has its share, on a loaded machine, but so it was by 0.2.0.

## The keeper let go too soon

**How it showed.** `test_a_descriptor_that_never_closes_does_not_outlive_the_daemon_with_its_ports[unread]` failed once under ASan: the killed daemon never ended. About 2,700 repeats passed.
With up to 25 such connections at once it came back within 170 kills, and the daemon's last thread was in `pipe_release`.

**The cause,** by reasoning. The keeper let go as soon as the dying daemon's lines closed. But the kernel, in taking down the daemon's epoll, holds each watched socket once more for a moment, and that hold could be the last.
A first guess, that a dying process closes its descriptors one by one, was wrong: a trial showed that it drops them all before any is released.

**The mend.** Once the daemon has begun to end, the keeper still hangs up on its clients at once, but closes nothing until the daemon is gone. About 1,200 such kills then passed. **Test:** `test_the_keeper_lets_go_of_nothing_until_the_daemon_has_ended`.
**The cost:** the keeper reads `/proc` at each close.
A second tester stopped and killed daemons with tenants, and found no break. Where `pidfd_open` or `/proc` is denied, the race remains.

## Where `pidfd_open` is denied

The closer process did not wait for the daemon's end there. It now waits until it has a new parent. **Test:** the same, under a seccomp filter, in `test_tenants_in_containers.py`; it fails without the mend. It costs nothing.
Without `/proc` the race remains, but there the daemon can open no tenant's file either.

## Why a FUSE file still holds a daemon

`tests/open_bugs/flush_keeps_a_daemon_from_ending.py` shows it. FUSE is asked at *every* close, also those of a dying process, and no signal ends the wait once its server has read the request. So a second reference elsewhere is no help:
the file must never enter the daemon's table. It does so in `recvmsg`, before anything is known of it. Only another process that read all tenants' sockets and sources for the daemon would mend that, and it was not built.
The same would close the last gap for pipes, which lasts from `recvmsg` until the closer process has its reference. Peeking at each message first would close only that one, and was left.

## An attempt: a second process that shares the table of descriptors

A dying process closes nothing while another shares its table. So a helper made by `clone(CLONE_FILES)` could take over every close, and free the ports once the daemon's first thread has gone. A trial outside the daemon killed a process that had a UDP port and a file of `fuse_disk.py`:

| table | unanswered call | it ends | its port is free |
|---|---|---|---|
| its own | flush | no | no |
| shared | flush | yes | yes |
| shared | a thread's read | **no** | yes |
| shared | a thread's `fstat` | **no** | yes |

That would pass the script, but not mend its kind. The daemon must examine and read a tenant's source, and a thread in either call keeps it from ending, so that no supervisor starts the next. It was not built into the daemon.
