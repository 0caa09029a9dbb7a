# Noise is not evidence

> **Placing packets.** Weights added up the noise of late switches. Ignoring it took a ring of processes from 1.14 to 1.06.

**The problem.** Over plain switches, a healthy ring of 64 processes at 250 Mb/s took 1.12 to 1.25 times the ideal. The first design took
1.055. A switch process that wakes late re-dates its packets, so equal paths seem to differ by hundreds of microseconds. Each host's
weights added up its own error. No queue can cancel errors that differ from host to host, so the weights drifted apart until the pacer's
bound on the busiest path held the host back. The pacer's drain, which follows peaks of delay, answered the same noise.

**The rule.** A host measures the noise, and neither the weights' sum nor the drain heeds a delay within it.

Measured on an idle VM of 32 cores: the worst of four steps of `run-healthy`, in three runs taken in turn.

| what counts as noise | what ignores it | worst step |
|---|---|---|
| | nothing | 1.194, 1.138, 1.151 |
| the round trip's deviation | the drain | 1.175, 1.144, 1.114 |
| the same | the weights | 1.094, 1.097, 1.101 |
| the same | both | 1.092, 1.100, 1.098 |
| the same | the drain, and the bound on the busiest path | 1.103, 1.095, 1.100 |
| | nothing, on another VM (`noise_margin = 0`) | 1.146, 1.144, 1.139 |
| **how far references fall from their expected delay** | **the weights and the drain** | **1.064, 1.063, 1.069** |
| twice that | the same | 1.074, 1.064, 1.069 |
| four times that | the same | 1.064, 1.069, 1.062 |

The first five rows carried counters of our own and ran on another VM, so compare each row only within its half. The weights were the
larger cause. The round trip's deviation was the wrong measure all the same: most of it is an acknowledgement's wait for its batch, which no
one-way delay contains, and in worlds with jittery hosts it blunted the weights. References meet all the noise and no queue.

Both guards stay on, so `run-timing` is guarded as before. Its overload was 1.4 ms in three runs of three, and with twice the margin
1.8, 1.4 and 1.8.

**The simulator's key** is `switch_jitter`. Our first model drew a lateness for each packet, and showed next to nothing: 1.076 without the
rule and 1.072 with it, at 3 ms. Independent errors average out. With one draw held for several wakes, as a late process stays late, the
same fabric takes 1.188 and 1.098.

    bench/real_runs.py build/weft scenarios/run-healthy.toml

**What is left.** The first step over links that are dead from the start (`run-half-down`) takes 1.12 to 1.13, and later steps 1.06. The simulator, given the
same settings, loses the same 110 ms. That is about nine of the round trips that those settings guess, during which half of the paths are still being tried.
After a spine returned, one step took 1.14 on processes and 1.10 simulated, against 1.07 and 1.04. That is its probation: half a second of a step of 1.1 s, without an eighth
of the capacity. We shortened neither.
