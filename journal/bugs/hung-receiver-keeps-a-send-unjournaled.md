# While a receiver's disk hung, a send to it was never journaled

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_hung_receiver_keeps_a_send_unjournaled.py`). Closing blocked, and a crash left no record.

**Cause.** The half second before a send was journaled counted from the last answer, and that receiver kept answering.

**Mend.** It counts from the order's arrival, and is now 10 ms. A power cut before that sync still leaves no record: to close that gap the call itself would have to wait for the daemon, as a flush does.

**Cost.** One more sync for a send whose first answer takes over 10 ms.

**Test.** `UnawaitedFile.IsJournaledWhileTheReceiversDiskHangs`.
