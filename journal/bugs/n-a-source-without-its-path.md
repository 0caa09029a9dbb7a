# A source without its path

> **Bugs of 9d21989: files.** A restart failed a send whose application still waited, if the source had moved or had no path.

**How it showed.** A tester of the core restarted a sender's daemon while the application still waited. If the source's folder had been renamed, the send ended with `WEFT_MISMATCH`.
If the source had no path that the daemon could open, as with a memfd, about one send in ten ended with `WEFT_STORAGE` over 40 restarts.

**The cause.** The library hands the new daemon the descriptor, yet the resumed transfer still relied on the journal's path. It refused a request with another path,
and an open by path that was under way when the descriptor arrived ended the transfer for all callers.

**The fix.** A request that has the journal's version of the source (inode, size and time of change) joins under any path, and the journal takes that path.
When the descriptor arrives, an open by path is dropped, so it can neither fail nor hang the send.

**The tests** are in `tests/unit/node/file_source_test.cc`. Three of the four fail without the fix, and the other shows that another file is still refused.

**The cost.** One more write of the journal when the path has changed. Renaming the file itself changes its time of change, and still fails the send, with or without a restart.

**A second tester** found that this fix could give a wrong answer. A version is unique only within a file system, and two fresh tmpfs gave two files the same inode, size and time of change.
Sent under one identity, the second joined the first and was called saved, where 0.3.0 refused it. The journal now notes the device, and a request must have either that or the path, since a device's number can change
when the machine restarts (`IsNotReplacedByAFileOfTheSameVersionInAnotherFileSystem`). A send that 0.3.0 began therefore still needs its path.
Twenty sends, from memfds and from folders that were renamed every 150 ms, came through 120 kills of three daemons.

**A third tester** changed the sender's daemon between this release and 0.3.0 twice in each of twelve sends, from files and memfds. All were saved, but for two whose folder was renamed before 0.3.0 took over, which refused them as it always has.
