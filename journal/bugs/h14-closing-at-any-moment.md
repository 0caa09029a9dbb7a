# H14, H15: closing at any moment

> **Bugs of 9d21989: PyTorch and Python.** A group is destroyed by its last user, and nothing that a signal interrupts stays locked.

**How it showed.** Closing a client while another thread joined was a segmentation fault. After Ctrl-C, `Group.close()` could loop for ever.

**The cause.** A group did not hold its connection. A lock was taken one line before its `try`. By reading, a signal handler that closed a group could also free a handle under the call that it had interrupted.

**The fix.** Groups and requests hold the connection, and a group's handle is destroyed by the last call that uses it. Locks are taken in a step that no handler can split.
The backend uses no `threading.Event` or `Condition` on the script's thread, since Ctrl-C can leave those locked. A handler or a callback that destroys a process group waits for nothing.

**Tests.** `test_closing.py`, and `interrupted_anywhere` in `test_torch_cases.py`. The latter found two more hangs. PyTorch removes its flight recorder after `shutdown()`, which waits for the very call that
the handler has interrupted; the backend now keeps that recorder. And work that was added after a handler had destroyed the group was waited for at exit.

**The cost.** A little Python in each call, which was not timed. Keeping the recorder uses a private name of PyTorch's.
