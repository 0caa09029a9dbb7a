# A host that was sending 1,024 files refused more

**How it showed.** Found by reading, with [the sends that never left the library](n-files-that-never-left-the-library.md). Only the request told of the refusal, so a client that began a send and disconnected lost it without a word.

**Fix.** The daemon decides whether there is a place when an order arrives, and says so in the request's slot. If there is none the order waits in line, and the library gives it again when the slot says that its turn has come.
The progress of the sends that have places counts as its own. `weft_disconnect` and `weft_flush_files` wait until every send has a place. A tenant's share is waited for in the same way.

**Why not in the daemon alone.** It would hold a descriptor for each waiting send, and the memory of each client that had gone. Either needs a bound, and so a refusal.

**Tests.** The last two of `tests/system/test_api_parting.py`.

**Cost.** Disconnecting waits for the daemon's answer, and for a place. While any send waits, every new one goes through the line, which takes up to 30 ms. A library of 0.3.1 is refused as before.

**What it cannot do.** A frozen daemon gives no answer. After three quarters of the timeout the order is left in its socket, as it used to be at once, and is lost if the daemon wakes with no room.
Questions about files are still refused beyond 1,024, which their callers hear at once.
