# One watermark against late processes

> **The two drivers.** One rule keeps late processes from making bursts. On slow links it costs more than it gives.

**The problem.** The testbed had four measures against processes that wake late: switches waited for neighbours that were
streaming, control packets were dated 8 ms back, a switch's keepalives were dated at the point that it waited for, and a host's
catching up was limited. Each asked `LoadMeter::is_meaningful` whether to act, so changing the meter would have changed the fabric.

**Now** there is one rule, in `lab/testbed/nodes/watermark.h`, and one setting, `max_lag`. A switch knows up to what time its busy
neighbours have reported. Data from beyond that time waits, for `max_lag` at most; control packets are dated at it; and a host dates
its packets no further back than its leaf may be waiting.

On an idle machine of 32 cores, `bench/real_runs.py build/weft scenarios/run-timing.toml`:

| | longest overload in each run, ms (the limit is 2) |
|---|---|
| the four measures (`d6ffeb4`) | 0.9 five times, 1.4 three times, 1.8, 2.3, 2.3, 5.0 |
| control packets dated at the watermark, and only on links to switches; no limit for a host after a pause | 2.3, 2.3, 2.7, 3.2, 5.4, 5.4 |
| control packets dated at the last report; still no limit after a pause | 1.4, 1.4, 1.8, 1.8, 1.8, 2.7 |
| **the same, and a host that its leaf does not wait for goes back two packets at most** | 0.9 five times, 1.4 three times, 1.8 |

The likely reason why the second row fails: data that a leaf has held for `max_lag` reaches the spine from behind the spine's own
watermark, so an acknowledgement dated there still overtakes it.

Since hosts measure queues against priority packets, those now [keep their true times](nine-packets-in-a-bin.md), and a leaf has a
second watermark for its last hops.

**Why it is not always on.** We tried it at every link rate, to be rid of the threshold. Large steps did not notice: run-healthy
took 1.05 of the ideal either way, and run-crowd 1.18 to 1.28 against 1.19 to 1.30. But rings that are bound by latency did, on 64
hosts at 250 Mb/s. One of 512 KiB took 20% longer, because switches waited, and one of 4 KiB 22% longer, because hosts could catch up
less. So `max_lag` is written in the cluster file, and the planner makes it three ticks on fast links and zero on the others.
