# An even all-to-all ran under an earlier call's timeout

> **Bugs of 9d21989: PyTorch and Python.** An even all-to-all took the timeout that an earlier call had left in its channel.

**How it showed.** A tester of the clients gave one `all_to_all_single` 2 s. The next, in a group with 60 s, failed when a daemon was down for 5 s.

**Cause.** Its last step is prepared on the caller's thread, and copied the timeout that the last work had left in the channel. All other steps are prepared when their work's turn has come.

**Fix.** That step is given its own call's timeout. **Test.** `every_step_has_the_timeout_of_its_call` in `tests/python/ranks/cases.py`. **Cost.** None.
