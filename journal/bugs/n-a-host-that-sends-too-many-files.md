# A host that was sending 1,024 files refused more

> **Bugs of 9d21989: PyTorch and Python.** A send beyond the 1,024th was refused, and now waits its turn in its client.

**How it showed.** Found by reading, with [the sends that never left the library](n-files-that-never-left-the-library.md). Only the request told of the refusal, so a client that began a send and disconnected lost it without a word.

**Fix.** The daemon decides whether there is a place when an order arrives, and says so in the request's slot. If there is none the order waits in line, and the library gives it again when the slot says that its turn has come.
The progress of the sends that have places counts as its own. `weft_disconnect` and `weft_flush_files` wait until every send has a place. A tenant's share is waited for in the same way.

**Why not in the daemon alone.** It would hold a descriptor for each waiting send, and the memory of each client that had gone. Either needs a bound, and so a refusal.

**Tests.** The last three of `tests/system/test_api_parting.py`.

**Cost.** Disconnecting waits for the daemon's answer, and for a place. While any send waits, every new one goes through the line, which takes up to 30 ms. A library of 0.3.1 is refused as before.

Questions about files are still refused beyond 1,024, which their callers hear at once.

## What a second tester found

**Runs that fell short.** On starved cores, 3 of 10 runs of 3,000 sends from three clients delivered 1,029, 2,008 and 2,999. Two had left no statuses, and 8 further runs delivered all.
Pausing the receiver for longer than the timeout gives 2,061, since the 1,024 under way fail; pausing the sender fails all that wait. In such runs every missing file's request had an error.
On starved cores a pause of 6 s was enough to fail sends with a timeout of 10 s.

**But `weft_flush_files` said OK** when the sends had died in line, or the library had given up on the daemon. It now returns the error of such a send. `weft_disconnect` and Python's `close()` still tell nothing of a timeout.

**A frozen daemon that wakes full.** After three quarters of the timeout, disconnecting left the order in the socket, and the daemon dropped it from the line with its client.
The library now marks it as bequeathed (`kPlaceBequeathed`), and the daemon keeps its descriptor and gives it a place itself. Sockets bound how many those are.
A tenant could mark all its orders, so none is kept for one of whom the daemon holds 2,048 descriptors. That takes at least six clients that leave full sockets at once, and their further sends are lost as before (H50, [since mended](h50-sends-left-to-a-frozen-daemon.md)).

## Restarts

A tester of the core found that in 0.3.1 a client with 700 to 1,000 sends had hundreds refused after a restart, since resumed transfers that had already been reported took the places. Those sends now wait too:
none of 26,000 was refused under kills and power cuts. A library of 0.3.1 can still be.

**A third tester** saw 3,000 files of three clients arrive, when they disconnected at once and when the daemon was killed. But a library of 0.3.1 with 700 sends now had some refused after a plain restart, as in an upgrade:
each order that it repeated was counted beside its own transfer. Its places are again counted by the file service alone (`test_orders_that_an_older_library_repeats_take_no_further_places`).

**A fourth tester** lost sends that 0.3.1 delivers. Disconnecting under a paused daemon waited for three quarters of each send's own timeout, but the first timeout to run out made the library give up, and take back all.
All are now bequeathed when any operation has reached three quarters of its timeout (`test_a_hasty_send_takes_no_other_with_it_when_they_are_left_to_a_frozen_daemon`).
If there are more than the socket holds, that first timeout still ended them all, [until 0.3.3](h50-sends-left-to-a-frozen-daemon.md).

## A library of 0.3.1, again

The lead that a tester of the core had left above was real: with 1,000 sends in flight and five kills of the daemon, a library of 0.3.1 had 80 of 6,000 refused. With 700 it had none.
Since 0.3.3 the daemon keeps such an order of the operator in line with its descriptor, as it does a bequeathed one, while the operator holds under half of its descriptors (`test_an_older_librarys_send_waits_for_a_place_too`).
So on a host that is really full such a send now waits, and may time out, where it was refused at once. A tenant's is still refused when its share is full, with an error that says so; a newer library waits.
