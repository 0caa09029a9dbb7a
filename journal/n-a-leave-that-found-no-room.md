# A client that left in good order was called dead

**How it showed.** A tester of the core disconnected a client of 600 groups while its daemon was paused for 3 s. In 322 of them, messages between two other ranks then failed, because that rank had "died".

**Cause.** Each group has its own `Leave`, the socket holds 278, and the library waits for room for 2 s. The daemon took the end of the connection for the death of the rest.

**Fix.** A library that must close with messages unsent sets a word in its memory, and the daemon then lets its remaining ranks leave. To wait longer would hold a process's exit for as long as the daemon is frozen.

**Test.** `test_a_client_of_many_groups_leaves_while_its_daemon_is_paused`.

**Cost.** One word of the client's memory. Both the daemon and the library must be of 0.3.2.

**What it does not do.** If an abort is among the unsent messages the word is not set, since only the rank's death can then fail that group. The client's other groups with unsent leaves fail too, as before.
