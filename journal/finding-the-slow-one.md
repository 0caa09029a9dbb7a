# Finding the slow link and the slow host

> **State and trust.** What `weft status` may conclude, and from what.

## The problem

Failed links announce themselves through notices. Slow ones do not: hosts move weight away from a
link that runs at a quarter of its rate, its queue goes away, and all that is left is a link with
little traffic. A slow host is worse, since in a collective everybody waits for everybody.

## Links

Load and queueing delay describe the steering's response, not the link, so we use neither. Each
sender instead times the packets that left **back to back**: bytes over time, while the next packet
was already waiting, is the link's true rate at any load. It costs a comparison and two additions a
packet. In simulated time it reads 50% and 60% for links degraded to those shares
(`ControlPlane.NamesFailedAndSlowLinksAndNothingElse`), and on real processes 70% for 0.7.

What went wrong:

- The first version believed one measurement. On a starved machine it marked links all over the
  fabric as running at 1%, and an idle link kept the mark. It now takes two slow measurements running.
  That was not enough for a switch that was starved for seconds, under ThreadSanitizer: two sound links were left
  at 76% and 69%. Switches now leave out any packet that took far longer than the one before.
- A host's driver takes packets in bursts, so its own link is timed only after 32 in a row.
- "Silent" first meant one second without an answer. A controller that waits a second for its store
  would then blame every node. It now also takes three unanswered calls (bce4fd4).

## Hosts and ranks

Clocks on different machines are tens of milliseconds apart, so nothing compares them. All hosts
finish a collective at about the same moment, so **the one that spent least time in it entered
last**. A host is named if that happens, by a wide margin, in most of the last minute's operations.

For a stalled operation each host reports whom it waits for. Most of those are only waiting in their
turn, so the answer is the awaited host that is silent or not in the operation, or the host whose own
ranks have not all arrived. That a host does not list an operation proves little when hosts are
asked in turn: the page showed an operation that had already ended (358ab58).

## "Lost" is an opinion

The test of a drain under load first asserted that no host counted a lost packet, and failed with 5.
With no drain and no fault, on the same busy machine, the counter also rose, and each of those
packets had arrived twice: they were late. On real processes the test now checks that nothing is lost
on the drained spine and that the resends are accounted for as duplicates; the exact zero is asserted in
simulated time. Looking into it showed a real hole as well: when all paths were in doubt,
acknowledgements tried the drained ones too (a0e969e).

## What telemetry costs

`bench/controller.py telemetry build/weft scenarios/run-healthy.toml`: 64 real hosts on one machine of
32 cores (AMD EPYC) at 9605363, six runs of each in turn. "On" includes a page and a Prometheus that
each ask once a second. The counters themselves run either way.

| telemetry | p50 slowdown | p99 slowdown, run by run | nodes' CPU |
|---|---|---|---|
| off | 1.050 to 1.060 | 1.070, 1.064, 1.057, 1.058, 1.057, 1.054 | 68 to 74 s |
| on | 1.051 to 1.056 | 1.080, 1.068, 1.060, 1.072, 1.055, 1.055 | 70 to 75 s |

The typical step and the CPU do not differ. The worst step was slower with telemetry in five pairs
of six, by 0.004 at the median, which is less than the spread between runs. If that is a cost, it is
about half a percent.
