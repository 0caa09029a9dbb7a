# Sending a file released the application's POSIX locks on it

> **Bugs of 0.4.0.**

An outside test of files found it, and left no script. It would endanger an open SQLite database.

**Cause.** To close any descriptor of a file releases all of a process's locks on it, and the library closed the one that it had passed to the daemon.

**Mend.** As SQLite itself does, the library keeps the descriptor of a locked file open. The next send of that file uses it again, and later closings try it again. Where the reader gets no descriptors of its own, as in a sandbox, it no longer closes the file either.

**Cost.** Two system calls for each send, and a descriptor for each locked file.

A thread that had the file open could still lock it between the test and the close. So a source is now kept for as long as the application has the file open at all, which costs a pass over its descriptors for each send. `test_a_source_is_kept_while_the_application_could_lock_it` shows that.

**Test.** `test_sources.py::test_sending_a_file_leaves_the_applications_lock_on_it`.

## A table of their own

A thread that both opened and locked the file between the test and the close still lost its lock. And a closing that hung kept all of the application's descriptors open, its pipes among them.

**Mend.** Locks belong to a table of descriptors, so sources now stay out of the application's. `SourceTable` is a thread that has left that table by `close_range`. Readers pass it their sources, and it is lent the daemon's socket for each order.
It calls no file system, so it may be waited for under the client's lock. The side processes that close sources share its table. Leaving sources in a socket's queue would use up the user's allowance of descriptors in flight.

**Cost.** One thread while any send is under way, and four switches to it for each send. The pass over the application's descriptors is gone.

**Test.** `test_a_stalled_closing_takes_no_lock_and_holds_no_pipe`. It fails without the mend.

## Without `close_range`

Kernels before 5.9 lack that call, and some sandboxes forbid it. The thread and the readers then leave the table by `unshare`, and close their copies of the application's descriptors, which releases none of its locks.
Pipes and sockets go first, so a file whose closing hangs holds none of them. `/dev/stdin` is now opened from outside, like `/dev/fd/0`.
That costs three passes over the application's descriptors for each reader and each table, on those systems only. The same test has both cases, which fail without the mend.

## What is left

The earlier way, with its race, remains where there can be no such table: without both calls, and under ThreadSanitizer, which knows descriptors only by number.
The C library starts no thread with a table of its own, and every way of taking a descriptor out of the application's table releases its locks.
The earlier way also serves a path in `/proc/thread-self`, and a source that the kernel will not pass: `tests/open_bugs/closing_a_source_harms_its_application.py`.

The way by `unshare` has a lesser harm, which an outside test of files found. Until a copy is closed it keeps its file's `flock`, as after a `fork`. So another thread that has just closed a locked file can be refused the lock:
`tests/open_bugs/send_holds_a_closed_files_flock.py`. To start readers from the sources' thread would not be enough, since that thread too begins with a copy whenever no send is under way.
It stays, because the earlier way released a lock in silence.
