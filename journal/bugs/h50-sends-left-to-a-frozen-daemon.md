# Sends that were left to a frozen daemon were lost unnoticed

> **Bugs of 9d21989: PyTorch and Python.** Sends that were left to a frozen daemon were lost unnoticed, beyond what a socket or a tenant's share holds.

**How it showed.** Both halves were found by reading, after testers of the clients had broken [the earlier fixes](n-a-host-that-sends-too-many-files.md).
Of 2,000 sends that eight clients of a tenant left to a frozen daemon, those beyond its 2,048 descriptors never arrived (H50). And a client with more sends than its socket holds lost them all at the shortest timeout. Nobody was told.

**Causes.** The daemon read an order that it had no room to keep, and dropped it with its client. The operator had no such bound, so its orders were dropped when the daemon ran out of descriptors.
The library bequeathed nothing while anything was in its backlog, and the first timeout made it give up on the daemon and take back all.

**Fix.**

- The daemon keeps every bequeathed order that it reads. If its user then has no room, that client is not read until there is. The rest stay in the socket, which outlives the client. So each client exceeds the bound by at most one.
- The library bequeaths what the socket has taken, whatever is behind it. A send that is still in the backlog times out alone, since no daemon knows its slot.
- A send that has been left to the daemon makes the library give up only if somebody waits for its request. Otherwise a Python client, which stays connected after `close()` while the script keeps an array, would take it back.
- A send that still fails is told of: Python's `close()` raises its error, and `weft_disconnect` names it on standard error. That function stays `void`, since callers pass it as a deleter.

**Tests.** `tests/system/test_bequests.py`, three in `test_api_parting.py`, and `test_closing_raises_the_error_of_a_send_that_no_daemon_took`. H50's script got 2,000 of 2,000.
Ten clients with 450 sends each, many with timeouts shorter than the freeze, had 3,358 delivered and the other 1,142 named.

**Cost.** Departures and aborts wait behind the orders in such a socket, so peers may time out instead of hearing of them. A client that flushes and stays connected may take that daemon for frozen, and its requests then say so.
Disconnecting under a frozen daemon can last until the longest timeout in the backlog, and no longer the shortest. No format changed.

**What it cannot do.** Once a daemon has a send and its client has gone, a failure, such as a dead receiver's, is known only to those who ask (`weft_ask_file`).

**A larger socket** was not tried: the system's `wmem_max` usually allows only twice as much.

**A slow test that was no hang.** `test_a_daemon_stops_cleanly_while_a_send_waits_for_its_turn` took 100 s to end, since its client disconnected with an unanswered send and no daemon, and so waited out that send's timeout, as documented. It now starts a daemon again after its last check.

## A second tester

**Several tenants together** still used up the daemon's descriptors, as the author had feared. With a limit of 8,192, three tenants left it 6,000 sends, and 2,277 were lost unnoticed.
The half is now counted for all users together, and all 6,000 arrive (`test_nor_do_several_tenants_together_use_up_the_daemons_descriptors`).
The cost is that others' sends can hold up a client. One whose user has no file in the daemon is always read, so they cannot stop it for good.

**Python's `close()` raised nothing** if another send was begun after the failure, since `send_file` frees the requests that have ended. It now keeps those that failed for want of a daemon (`test_a_later_send_does_not_hide_that_error`).
A send that timed out on a full host is not among them: Python cannot tell it from one whose receiver is dead.

**What held.** A client that was not being read went on with its group afterwards, outlived a kill of the daemon, and had its departure heard once there was room. The daemon did not spin meanwhile.
A library of 0.3.2 with this daemon, and the reverse, lost nothing. As the cost above says, a question that timed out behind such a socket failed that client's 250 sends, each with an error.

## A flushed send was taken back

**How it showed.** A tester of the core paused a daemon for 3 s. Its client had a barrier with a timeout of 2 s, and a send with one of 600 s. `weft_flush_files` said OK, and the file never came.

**Cause.** The barrier made the library give up on the daemon, and it took back every request, also those that the flush had left to the daemon.

**Fix.** It leaves those pending. The first wait for such a request takes it back and gives the error, because whoever hears of a failure may send a newer file, which the older must not overtake.

**Test.** `test_a_flushed_send_outlasts_the_librarys_giving_up_unless_its_request_says_so`. It costs nothing. As for a client that has left, the send is lost if the frozen daemon is killed before the receiver has answered.

**A third tester** had one tenant take half of 4,400 descriptors. Another's ordinary sends were not held up. Of 600 that it left to the frozen daemon, 342 waited for 30 s, until its one send
to a paused host had timed out, and then all arrived. So a user who always has some file in the daemon can be held up for as long as others keep the half. With the service's 65,536 descriptors that takes eight tenants.

**A tester of this fix** found no fault, with daemons of 0.3.2 too. 250 flushed sends arrived after the library had given up, and none whose request had told of a failure replaced the next send to its name.

## A reserve of descriptors

**Fix,** for the delay that the third tester found. Beyond the common half of the daemon's descriptors there is an eighth, of which each user may take no more than it leaves, and each may always have four files.

**Test.** `test_a_tenants_sends_do_not_wait_for_its_slowest_while_another_has_half_of_the_descriptors`, which fails without it. **Cost:** detached sends can take five eighths of the descriptors.
A user still waits once its own stalled sends fill its part of that reserve: 2,048 files for the first with the service's limit, and half as many for each that follows.
