# A healed link stayed out of use on a machine that stalls

> **Bugs of 0.4.0.**

**How it showed.** The audit's *nothing hangs* failed in 3 runs of 4 on a starved machine. `repro_stalls_keep_a_healed_link_out.py` stops all nodes for 0.3 s in every second, and the link was still out after 120 s.

**The cause.** A probation needs 1,700 returned probes. If the link lost by size they are full-size ones, which take half a minute beside data. Each late probe, and each stall of the prober, threw the count away with the losses that it had made doubtful. A probation that a stall had ended also began its time afresh.

**The mend.** A stall takes back only the run of losses just before it (`LossEvidence::after_stall`). Returns stay counted, and so do earlier losses, which is what keeps a lossy link out. A resumed probation keeps the time that it had lasted when the late probe left. A link that crawls is still caught by the measurement of its rate that ends each probation.

**The cost.** None on a healthy fabric. A real loss just before a stall is forgiven.

**The test.** `StallingProbationTest` and `AResumedProbationKeepsTheTimeThatItHadLasted`, in `tests/unit/health/cable_monitor_test.cc`.
