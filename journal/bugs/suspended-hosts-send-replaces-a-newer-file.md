# A send on a host that had been suspended replaced a newer file

> **Bugs of 0.4.0.**

A reading of the code found it. Lateness went by `CLOCK_MONOTONIC`, which stands still while a machine is suspended. So a send that woke hours later got an ordinary turn.

**Mend.** `TurnDeadline` adds the time suspended, from `CLOCK_BOOTTIME`, in the library and the daemon alike. Timeouts still leave that time out.

**Cost.** Two readings of the clock whenever the deadline is looked at.

**Test.** `test_a_send_of_a_host_that_was_suspended_replaces_no_newer_file`, which moves that clock by a preloaded library, and fails without the mend.
