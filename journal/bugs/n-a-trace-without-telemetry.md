# A trace called a dead cable usable

> **Bugs of 9d21989: the controller and keys.** A trace asks for telemetry if nobody is gathering it.

**How it showed.** With the controller down or telemetry off, `weft trace` exited with 0 for a host whose cable was dead, and with 1 after it had healed. A tester of the operator's tools found it in 0.3.0.

**The cause.** It read the states of the links from telemetry, but asked only for the trace.

**The fix.** It asks for both unless a controller polls.

**Test.** `test_a_trace_shows_a_dead_host_cable_when_nobody_watches`.

**The cost.** Such a trace polls every node once.
