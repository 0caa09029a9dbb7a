# A flushed send left no record if its daemon and its client were killed just after it failed

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_flushed_send_vanishes_as_it_fails.py`).

**Cause.** While a client was connected, the journal was erased at once. The failure stayed in memory for half a second, to see whether the application would look.

**Mend.** Every failure is recorded, whoever is connected, and the journal goes only once that is synced. So does a send's entry in its user's log. The library says by identity when it has told its application, and only then is the record dropped. `UnseenFailures` and the flags for who had seen what are gone. Orders that fail on arrival, for want of descriptors or after many restarts, take the same way. So does a send whose cancellation got no answer.

**Cost.** A failure that is seen costs up to four syncs in the background, and a line in the log. The library's protocol is now version 6. A failure can stay listed though it was seen, if its daemon froze or died just then.

**Tests.** `UnawaitedFile.SoDoesOneWhoseCallerIsStillThere`, and `test_send_fates.py`.
