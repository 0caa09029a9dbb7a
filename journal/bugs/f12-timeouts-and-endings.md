# F12, F13: timeouts of one call, and the last work of a group

> **Bugs of 9d21989: PyTorch and Python.** A call's own timeout counts, a receive's runs from when it is asked for, and destroying a group lets its work end.

**How it showed.** `barrier(timeout=)`, `irecv().wait(timeout)` and `new_group(timeout=)` were ignored. An early `irecv` timed out and failed its group. `destroy_process_group()` aborted a `reduce` that the root waited for.

**The cause.** Nothing read those timeouts, a receive was started when it was posted, and `shutdown()` closed before it drained.

**The fix.** Each call carries its timeout, and the store is given the group's. A receive is started when the script asks for it or a send has come.
`shutdown()` and the exit handler let work end first, unless an exception is unwinding the script or a wait was given up: a `finally` must not hang on a collective that will never end.

**Tests.** `test_torch_cases.py`: `timeouts_of_one_call`, `last_work_before_destroying`, `last_work_before_exiting` and `destroyed_on_the_way_out_of_an_error`.

**What failed.** The first form kept each sender's last receive, and so its tensor, alive. `nothing_keeps_a_tensor` guards that.

**The cost.** A receive that nobody waits for starts up to 2 ms late, and the daemon is asked that often meanwhile. Unfinished messages get only ten seconds at the end, or two ranks with unreceived sends would wait for each other.

**A second reader** tried `sys.exit(1)` with a collective that would never end. The exit handler waited for it, and so held the process and its peers: Python hides `SystemExit` from exit handlers.
The script's outermost frame does show whether it returned. If it did not, all groups together now get ten seconds (`test_a_rank_that_exits_with_stuck_work_holds_nobody`, and `last_collective_long_before_the_root` against overcorrection).
That limit also meets `sys.exit(0)`. Wrapping `sys.exit` would not tell them apart, since `sys.exit(main())` looks the name up before any group exists.
Ctrl-C held nobody, but a signal handler that destroyed the group waited for such a collective too. It no longer does, if it is a plain function or method (`destroyed_by_a_signal_handler`).

**A send's timeout** still ran from its posting, where Gloo's runs from `wait()`, as the second reader showed. A deadline kept in Python could not see progress, and so would end large sends that are going well.
A very long timeout at the start would slow the transport's own retries, which are fractions of it. So `weft_hold_timeout` sets a word in the request's slot, where it outlives the daemon,
and the transport waits afresh whenever it finds that set. No peer is told of this as progress, or a receiver would wait for as long as the sender did. The backend holds every send until the script asks.
The tests are `sends_long_before_their_receives` and `tests/system/test_held_timeouts.py`.
A send now times out later by up to an eighth of its timeout, and at most a second. Timeouts under a second are not held, since an operation that asks its peer so often must not last for ever.

**A second tester** found four ways in which a hold made a wait endless. Each is mended.

- Only the first send of a queue was ever let go. So a wait lasted as long as the timeout of an earlier send, and for ever if another thread's send had overtaken it (3 of 60 tries with four threads).
  Places are now given in the order in which the daemon gets the sends, and a question ends the holds of all up to its own.
- The patience of one `wait(timeout)` was the queue's, and passed to a later send that had been polled. It is now that send's alone. The test of these three is `sends_time_out_however_they_are_asked`.
- When held sends filled a tenant's share, a barrier within the host waited for ever, since only their timeouts end a wait for room.
  Their holds now lapse while a call that is not held waits so (`test_held_sends_that_fill_a_users_share_leave_no_call_waiting_for_ever`).

Batches, futures, 700 sends in one queue and loops of short waits all timed out when they should.

**A third tester** held sends behind 3 and 40 others with shorter, equal and longer timeouts, within a host and between two, with and without a restart. None ended while held, and each timed out in time once it and those before it were let go.

Another tester tried to make a brief wait for room time out a send that had been held for long, and could not: a send under way looks at its hold at least once a second, and those queued behind it count from there.
