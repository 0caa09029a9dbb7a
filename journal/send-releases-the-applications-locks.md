# Sending a file released the application's POSIX locks on it

An outside test of files found it, and left no script. It would endanger an open SQLite database.

**Cause.** To close any descriptor of a file releases all of a process's locks on it, and the library closed the one that it had passed to the daemon.

**Mend.** As SQLite itself does, the library keeps the descriptor of a locked file open. The next send of that file uses it again, and later closings try it again. Where the reader gets no descriptors of its own, as in a sandbox, it no longer closes the file either.

**Cost.** Two system calls for each send, and a descriptor for each locked file.

A thread that had the file open could still lock it between the test and the close. So a source is now kept for as long as the application has the file open at all, which costs a pass over its descriptors for each send. `test_a_source_is_kept_while_the_application_could_lock_it` shows that.

**Left.** A thread that both opens and locks the file between the test and the close loses its lock: `tests/open_bugs/closing_a_source_harms_its_application.py`. The descriptor would have to stay out of the application's table altogether. Neither of these was built:

| way | obstacle |
|---|---|
| leave it in a socket's queue, and pass that socket | the kernel passes no descriptor while a user has more in flight than `ulimit -n`, so 1,024 sends would stop them all |
| a lasting side process that holds all sources, and passes them | every order would wait for that process under the client's lock, and sandboxes would still need today's way |

**Test.** `test_sources.py::test_sending_a_file_leaves_the_applications_lock_on_it`.
