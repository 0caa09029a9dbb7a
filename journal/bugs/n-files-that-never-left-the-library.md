# Sends of files that never left the library

> **Bugs of 9d21989: PyTorch and Python.** Sends of files were dropped if their client disconnected while its daemon was down or frozen.

**How it showed.** A tester of the clients began 600 sends and disconnected. With the daemon paused for 3 s, 278 files arrived. With it down, none did. `weft.h` says that the daemons carry on.

**Cause.** The orders were still in the library, which waited 2 s for a full socket and not at all for a daemon that was down.

**Fix.** `weft_disconnect` goes on reconnecting until every unfinished send is in the daemon's socket, or has timed out. Python disconnects only when nothing refers to the connection, which may be never.
So `Client.close()`, which also runs at exit, waits in the same way, by the new `weft_flush_files`.

**Tests.** `tests/system/test_api_parting.py`, and `test_a_script_ends_with_a_file_that_its_daemon_has_not_heard_of`.

**Cost.** Disconnecting with unfinished sends can take as long as their timeout. No format changed.

**What it cannot do.** A process that is killed, or ends without disconnecting, takes with it what its daemon could not yet be given. Only waiting for a request tells how a send ended.

**A second tester** broke the first fix for Python, which joined a group behind the sends. With 1,024 sends no request was left for the join, and all were lost. The join also had the longest timeout of any send that the client had ever made, and Ctrl-C did not end it.
`weft_flush_files` takes no request, and is called for 0.1 s at a time. Three more tests in `tests/python/test_closing.py` show these. `weft.h` now says from when the daemons carry on.
