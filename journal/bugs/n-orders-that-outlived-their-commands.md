# Orders that waited for a dead host held the controller

> **Bugs of 9d21989: the controller and keys.** Orders have threads of their own, and stop waiting when nobody listens.

**How it showed.** With one host down, 16 drains made `weft status` call the controller down, even after their commands were killed. One kept a leader alive after SIGTERM, and with it the lease. A tester of the operator's tools found it in 0.3.0.

**The cause.** The wait saw neither its client's going nor the controller's, and shared its threads with every signed request.

**The fix.** It ends on either, and orders have a lane of their own.

**Test.** `test_orders_that_wait_for_a_dead_host_hold_up_nothing`.

**The cost.** 48 more threads, and the 49th order at once is refused. A client that closes its sending half gets its answer without the wait.
