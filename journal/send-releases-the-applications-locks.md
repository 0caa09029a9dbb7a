# Sending a file released the application's POSIX locks on it

An outside test of files found it, and left no script. It would endanger an open SQLite database.

**Cause.** To close any descriptor of a file releases all of a process's locks on it, and the library closed the one that it had passed to the daemon.

**Mend.** As SQLite itself does, the library keeps the descriptor of a locked file open. The next send of that file uses it again, and later closings try it again. Where the reader gets no descriptors of its own, as in a sandbox, it no longer closes the file either.

**Cost.** Two system calls for each send, and a descriptor for each locked file.

**Left.** A lock that another thread takes between the test and the close is still released. No system call does both at once, so the descriptor would have to stay out of the application's table altogether.

**Test.** `test_sources.py::test_sending_a_file_leaves_the_applications_lock_on_it`.
