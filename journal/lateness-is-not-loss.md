# Lateness is not loss

> **Placing packets.** Each host learns one figure, how late things are, and waits longer and searches less by it. That ends the collapse at 2,048 hosts.

## The problem

With the settings of `weft init`, 2,048 real hosts failed their first call. 256 hosts on four cores sent about as many probes as data.
Two questions needed many machines: does the first call still fail with 94 peers and 32 paths, and which verdicts are false there? The crowd on four cores gives none.

## What the packets were

Throwaway counters on every sign of trouble and every reason to probe, for 256 hosts on four cores, three calls of 8 MiB and 1,448,000 data packets:

| | probes | path checks | data lost |
|---|---|---|---|
| before, 250 Mb/s | 820,000 | 45,000 | 974 reports |
| before, 2.5 Gb/s | 1,325,000 | 111,000 | 892 |
| before, with `--stall-allowance 3s` | 332,000 | 6,000 | 6 |
| the first mend, 250 Mb/s | 91,000 | 48 | 673 |
| the first mend, 2.5 Gb/s | 126,000 | 984 | 374 |

- A frozen host drops the data that it has held for over 100 ms, as it must. **Each such loss bought 800 probes,** three quarters of them on hosts' own cables.
- The UDP driver dated no arrival further back than 25 ms. So a host never saw its own stall, and took it for a queue in the network.
- Four unanswered opens start a path check, which is 96 packets with 32 paths. A starved host also read four queued repeats of one open as four lost answers.

The calls took 5.3 to 7.9 s before and 5.3 to 5.8 after, on a machine that was busy with other work. That is no gain in speed.

## The wrong guess

The first mend learnt only from a host's own waits, and passed those to its senders. It looked complete on four cores. **At full size it collapsed in the third call,** for good.
There the racks were half idle, and the spines' machines were the limit, with one deep queue for both classes. Round trips reached 4 s, and hosts sent 261 million probes,
109 million notices and 67 million path checks beside 168 million packets of data. There were 1,930 false verdicts of a blackhole. The start of a call did it: 2,048 hosts repeated 126 opens each every 50 ms.

## The design

[The protocol](../docs/protocol.md#overload) has the rules. A fabric in which nothing is 3 ms late twice behaves as before, but for opens amid silence, path checks and the test of a host's cable.
The rules were added in these steps, measured by `tests/open_bugs/overload_collapses.py` on seed 1. They were not each switched off again alone.

| | idle: packets over a calm fabric's | crowd: others for each of data | racks in turn: named slow; plans given up | `--starved` seeds of 300 that fail |
|---|---|---|---|---|
| before | 35, and 55 links blamed | 10, and 27 blamed | 38; 10 | 80 of 1,000 |
| lateness from waits and answers; probes and path checks limited by it | 1.15 | 2.49 | 38; 7 | 19 |
| opens limited amid silence; quicker first lesson; no test of its cable by a host that is behind | 1.15 | 1.09 | 46; 5 | 9 |
| small probes as the control of every verdict on a cable's rate | 1.15 | 1.09 | 0; 0 | 5 |

At full size the same job then made one plan a call, and sent 4 probes and 0.6 path checks for 100 packets of data.

**Spines on other machines get 3 s.** A prober that meets a spine's first stall has nothing to learn from. At 100 ms, four spines were blamed in the first call.
A longer `stall_allowance` would also put off the verdict on a dead port, which a plan waits for, so the 3 s are a figure of their own. Spines were still blamed three times in five runs,
when a machine that had lost half of its two cores was silent for longer. In one of those the fabric, still idle, never came up: 2,048 hosts sent 19 million probes of probation to that spine.
Hence one prober of each leaf, and one probe at a time from the others. The simulator has no such spines, so only runs across machines try these two rules.

## Tried and dropped

| | result |
|---|---|
| lateness for each peer, from answers to opens | A starved host answers several opens at once, which hides the delay. It knows its own, and says so. |
| an answered path check always earns another | It kept 1,800 packets a second going on each host, twice what the spines carried. |
| growth of at most 4 times for each stall, from the first | The crowd stayed at 137 ms while answers took 1 s. |
| the spread meter for every doubtful cable | No false verdict, but 74,000 probes, which no budget limits. |

Larger windows and turns for an overloaded host were first left out too: on machines that differed from run to run they seemed to gain nothing. [Beside one lastingly starved rack](full-size-with-shipped-settings.md#what-each-change-gained) they took a call from about 45 s to 29.

## What it costs

A verdict on a link of a rack that was starved until a second before takes 4.3 to 5.3 s, against 0.3 to 1.9. Data leaves that link in 0.2 to 0.4 s either way.

### On a quiet machine

0.4.1 (44f8f1da) and 8cf08b32 took turns on an idle VM of 32 AMD EPYC cores. The later one also has the account of each call and the lanes' commands, so this is the cost of all three.
Each cell has the three runs in order. Every result was right, and only failed links were blamed.

| | 0.4.1 | 8cf08b32 |
|---|---|---|
| **256 hosts on four cores** sum 16 MiB: the median of four steps, s | | |
| links of 250 Mb/s | 8.3, 8.5, 8.5 | 9.3, 8.6, 8.5 |
| links of 2.5 Gb/s | 9.1, 9.4, 8.6 | 8.1, 7.6, 8.1 |
| Gloo in the same two levels | 1.9, 2.1, 2.0 | 2.0, 2.0, 2.2 |
| 250 Mb/s over Gloo; the goal is 2 | 4.37, 4.00, 4.18 | 4.74, 4.25, 3.87 |
| 2.5 Gb/s over 250 Mb/s; the limit is 1.2 | 1.11, 1.10, 1.01 | 0.87, 0.88, 0.96 |
| **256 idle hosts on four other cores,** meanwhile: starts of four that were not up in 45 s | 0, 0, 0 | 0, 0, 0 |
| **`weft run scenarios/run-four-faults.toml`:** the worst step's slowdown | 1.15, 1.16, 1.14 | 1.12, 1.13, 1.20 |
| from fault to verdict, ms: down | 170, 161, 169 | 162, 159, 163 |
| loss | 394, 374, 417 | 319, 320, 291 |
| blackhole | 165, 162, 167 | 161, 160, 169 |
| corruption | 368, 322, 290 | 249, 474, 345 |
| processor time, s | 173, 172, 168 | 167, 170, 180 |

The crowd gains 12% on fast links and nothing on slow ones. **The idle fabric came up under 0.4.1 too,** so that row is no evidence for the mend.

Two hosts, by `./dev datapath --nics sockets --sizes 4KiB 25MiB --cores 1 2`. Each figure is itself a median of three.

| | cores of a host | 0.4.1 | Gloo beside it | 8cf08b32 | Gloo beside it |
|---|---|---|---|---|---|
| 4 KiB, µs | 1 | 126, 123, 125 | 456, 421, 380 | 127, 132, 151 | 450, 420, 519 |
| | 2 | 92, 105, 86 | 409, 444, 345 | **150, 145, 148** | 426, 448, 428 |
| 25 MiB, ms | 1 | 16.4, 16.2, 21.4 | 18.6, 21.5, 23.9 | 16.3, 17.4, 21.9 | 19.9, 26.8, 20.3 |
| | 2 | 12.3, 11.4, 12.7 | 15.8, 13.2, 13.9 | **15.6, 16.0, 13.5** | 14.7, 17.3, 15.4 |
| 25 MiB in ordinary memory, ms | 1 | 24.2, 23.4, 27.0 | as above | 23.5, 27.6, 28.5 | as above |
| | 2 | 17.2, 18.1, 15.9 | | **19.7, 21.0, 20.0** | |

**With two lanes, a small call takes 60% longer, and the cause is not known.** The large one takes 27% longer, but so did the floor in those runs (9.7, 10.2 and 9.1 ms, then 12.9, 12.4 and 10.2).
That may be the machine. Yet the floor's own build changed too, and nothing here tells the two apart. The 6% and 7% on one core are no more than the runs differ by.

The first guess was the lanes' commands, and it looks wrong. On another VM, with two cores a host and medians of five:

| | c02f44f5, which has the account | 6bfb43fd, which adds the lanes' commands |
|---|---|---|
| 4 KiB, µs | 178, 212, 182 | 168, 236, 141 |
| over Gloo | 0.31, 0.42, 0.32 | 0.31, 0.41, 0.28 |
| 25 MiB, ms | 13.8, 15.6, 13.9 | 12.2, 16.6, 13.2 |
| over Gloo | 0.78, 0.92, 0.86 | 0.79, 0.99, 0.73 |

On the first VM the small call took 0.23 to 0.25 of Gloo's time under 0.4.1, and 0.32 to 0.35 under 8cf08b32. So c02f44f5 seems slow already, which points to the account or to compiling in batches.
That compares two machines. The next step is to time c02f44f5 against its parent.

On a third machine, of Xeons that idle-priority work kept busy, the loss did not show: in turn, 0.4.1 took 79, 56 and 59 µs, and the release 96, 42 and 43.

## What is left

- The first overload is met with no lesson: `sim-frozen-rack` sends 1.4 to 1.8 others for each of data, against a limit of 1, and `sim-crowd` takes 1.7 times as long as on slower links, against 1.5.
- Hosts 5 to 15 times slower than a fast link never wait 3 ms, and pay off their probes slowly: 19 starved seeds in 1,000. Letting that debt lapse after 100 round trips mended 11, at a cost that was not measured.
- A starved rack whose leaf is the limit can still blame a host's own cable: 2 seeds in 1,000, and once at full size.
- This adds a mechanism and deletes none. `CableMonitor::lateness_` and `ReceiveQueue`'s wait could perhaps become this figure.
