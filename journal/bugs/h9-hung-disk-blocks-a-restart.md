# A hung state directory kept a daemon from starting

> **Bugs of 9d21989: files.** A hung state directory kept a daemon from starting.

**How it showed.** A daemon whose state directory hung was restarted, and never served again. Messages that needed no disk failed.

**Cause.** It prepared and opened the directory, and read its path set and its senders' journals, before it served a packet.

**Fix.** All of those are jobs on the disk's thread, and a starting daemon waits a second for each until one is late. Then it goes on as with an empty disk, and takes the saved path set when that comes, unless it has a newer one.
New sends wait until the journals are read, each for its own timeout, since any may be one that already has a turn.

**Test.** `test_a_daemon_restarts_and_serves_although_its_disk_hangs`.

**Cost.** If a state directory is refused only after that second, the daemon runs and every transfer fails with that error. No format changed.

**Left.** The fabric's directory and the node's directory are still needed to start, and a daemon that is stopping waits for the job in hand.

**A second reader** restarted a sender in mid-transfer with its state directory hung, so that its journal came late. The file arrived whole, whether its application waited or had left,
and did not appear if it was cancelled meanwhile. A path set that comes late, and a directory that is refused late, were only read.
