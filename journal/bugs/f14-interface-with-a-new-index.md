# An interface with a new index

> **Bugs of 9d21989: health and steering.** A daemon never used an interface again that came back with another index.

**How it showed.** After a driver's reload `weft setup` said that the host was ready, the daemon stayed up, and no packet passed again.

**The cause.** Sockets were bound to the interface's index, once.

**The fix.** Once a second each lane's `InterfaceBinding` looks up which interface has the host's address, and binds its socket anew if that has changed. The socket of
`weft check` does so when it is next needed. Only root may move a bound socket, but Linux unbinds a UDP socket that is disconnected, and anybody may then bind it.
To exit and be restarted would have been simpler, but works only under a supervisor.

**The tests** are in `tests/system/test_interface_changes.py`.

**The cost** is a wake and a read of `/proc/thread-self/net/if_inet6` each second, for each lane. Where that file cannot be opened, the daemon still needs a restart.

**A second reader** read the change and ran its test. The interface is found by its address, so its name does not matter; a renaming was not run.
