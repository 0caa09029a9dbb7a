# A client that left in good order was called dead

> **Bugs of 9d21989: clients and departures.** A client of 600 groups that disconnected under a paused daemon was called dead.

**How it showed.** A tester of the core disconnected a client of 600 groups while its daemon was paused for 3 s. In 322 of them, messages between two other ranks then failed, because that rank had "died".

**Cause.** Each group has its own `Leave`, the socket holds 278, and the library waits for room for 2 s. The daemon took the end of the connection for the death of the rest.

**Fix.** A library that must close with messages unsent sets a word in its memory, and the daemon then lets its remaining ranks leave. To wait longer would hold a process's exit for as long as the daemon is frozen.

**Test.** `test_a_client_of_many_groups_leaves_while_its_daemon_is_paused`.

**Cost.** One word of the client's memory. Both the daemon and the library must be of 0.3.2.

## With an abort among them

In 0.3.2 the word was not set if an abort was unsent, since only the rank's death could then fail that group. The reason was lost, and the client's other groups failed too.
To disconnect with an operation unfinished is such an abort. The fix's author had noted this.

**Fix.** The library copies the unsent aborts into its memory, and says where in two more words. The daemon acts on them, and then lets the ranks leave.
If they cannot be copied, or outnumber the ranks that the daemon knows, the ranks count as dead, as they do for a daemon of 0.3.2.

**Test.** `test_an_abort_that_found_no_room_keeps_its_reason_and_fails_no_other_group`.
A second tester forged the two words and their records from 200 connections of a tenant, which harmed nobody else. With 0.3.2 on either side the rank counts as dead.

## A Python script that never disconnected

**How it showed.** A tester of the clients ended two scripts well while their daemon was paused, and both were called dead: a PyTorch rank that had used a tag, and a NumPy script of 600 groups that still had an array from `zeros()`.

**Cause.** Only `weft_disconnect` set the word, and Python calls that only when nothing refers to the connection. The array did. In the rank, a thread was inside a question to the daemon, so its group could not even be destroyed.

**Fix.** `Client.close()`, which also runs at exit, calls the new `weft_prepare_exit`. That sets the word and frees nothing. It aborts groups with unfinished operations and refuses new ones, so the word cannot hide a rank's part.

**Test.** `test_a_script_ends_under_a_frozen_daemon_and_never_disconnects`.

**Cost.** One more function in the C API. `close()` waits 2 s longer if an abort finds no room in the socket.

**A second tester** closed clients beside threads that were sending messages and files, and before a daemon's restart. Nothing was lost, and no rank was called dead.
