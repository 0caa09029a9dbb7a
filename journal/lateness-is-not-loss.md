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

## What is left

- The first overload is met with no lesson: `sim-frozen-rack` sends 1.4 to 1.8 others for each of data, against a limit of 1, and `sim-crowd` takes 1.7 times as long as on slower links, against 1.5.
- Hosts 5 to 15 times slower than a fast link never wait 3 ms, and pay off their probes slowly: 19 starved seeds in 1,000. Letting that debt lapse after 100 round trips mended 11, at a cost that was not measured.
- A starved rack whose leaf is the limit can still blame a host's own cable: 2 seeds in 1,000, and once at full size.
- This adds a mechanism and deletes none. `CableMonitor::lateness_` and `ReceiveQueue`'s wait could perhaps become this figure.
