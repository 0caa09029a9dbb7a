# The controller had a data race at every apply

> **Bugs of 9d21989: the controller and keys.** An operator's thread rebuilt the socket's table of addresses while the loop read it.

`ControllerDriver::visit` runs on operators' threads, and rebuilt the management socket's table of addresses, which the loop's thread reads without the lock.
It was found by reading. Now only the loop's thread touches the socket; a visit takes over the new names alone, whose table is made for that.
`test_stale_copies.py` applies cablings while the socket is busy, and is marked `sanitized`. It cost nothing.

**A second reader** tried to find another use of the socket outside the loop's thread, by reading, and found none.
