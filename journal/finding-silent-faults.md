# Finding a silent fault, and blaming nothing else

> **Placing packets.** Guilt is decided on the shortest loop; long ones would condemn 63 innocent links.

This is the first design, which [failure-from-hosts-alone](failure-from-hosts-alone.md) replaced.

**The problem.** A link that loses 2% must be named, with its direction, within a millisecond at
400 Gb/s. Congestion, a paused host, a stalled process and the other half of the path must never be.
The alternatives below were worked out on paper; the figures are of what we built.

## Who decides

*Votes over lost data packets,* as in 007, need somebody to count them, and the controller may be dead.
*Every host that loses a packet probes for itself* puts up to 64 trials on one link at once. We send the
suspicion to one **warden** on each leaf of the path, chosen by the spine's number, so that a cable is
tried once and by a second witness. Wardens hold no office: if nothing comes of it, the next is asked.

## Which loop

Our first plan was to test leaf A's uplink with loops through that spine and many other leaves. The
arithmetic killed it. If the fault is really a blackhole from that spine to one of 63 leaves, those
loops lose 1.6%, and all 63 innocent uplinks are condemned.

So guilt is decided on the shortest loop, up the cable and straight back, against controls that stop at
the leaf. The two differ by that cable and nothing else, however many other faults there are. The long
loops only choose the direction, where a mistake costs half a cable until its next appeal.

Controls through other spines were also dropped: with four of eight uplinks blackholed at once, they
would lose too, and nothing could ever be convicted (`sim-one-pair` is that case).

## How sure

A fixed count is slow for blackholes or hasty at 1%. A sequential test between 1% and 0.4% needs about
650 probes at 2% loss. Two more conditions guard against what it cannot see:

- The losses must exceed the controls' by 3.9 standard deviations. A plain ratio of one third would
  blame a sound cable in some trials of a host whose own link loses 2%.
- They must come in two rounds, further apart than the longest allowed stall, and a late probe is
  counted as returned. One descheduled switch cannot then convict anything.

The second is what makes verdicts on real processes take hundreds of milliseconds. Meanwhile each host
has rested the path by itself, so a blackhole costs it one round trip of packets.

## Measured

Simulated. From the onset of the slowest of four faults to the last data packet on that link:

| scenario | probes take an eighth of the link | a third, and rounds 2 round trips shorter (`ccac084`) |
|---|---|---|
| `sim-buckets`, 2,048 hosts | 0.53 ms | 0.33 ms |
| `sim-odd-shape`, 100 Gb/s | 0.69 ms | 0.70 ms |
| `sim-slow-fabric`, 10 Gb/s | 4.8 and 5.6 ms | 3.0 and 3.6 ms |

On slow links the time goes to sending the probes, about 4,000 of them. `tests/unit/health/prober_test.cc`
holds the error rates: of 100 single trials, at least 90 convict at 2%, and none at 0.1%, on the wrong
half of a path, or for a sick host.

## What we got wrong

- **Resting reset a path's weight.** A link at a tenth of its rate delays packets until they look lost.
  Each time, its path rested, came back with an even share, and was flooded again: 3.8 ms of overload
  in `sim-slow-links`. Weights now survive a rest (`c480e9a`): 0.5 ms.
- **Very slow links were learnt too late,** since no stamp comes back until their queue has drained. An
  overdue packet now counts as a sample, and a path's share may fall to 0.7%, not 3%. Halving-doubling
  past a link at a fiftieth of its rate went from 1.32, with 2.2 ms of overload, to 1.23 and 1.5 ms.
- **Links that carry only acknowledgements** were left to patrols, which missed 2% loss for the whole of
  an 11 ms incast. Acknowledgements are now numbered, and a missing one is a suspicion.
- **A link that holds packets back for 30 round trips or more is still called lossy.** At 400 Gb/s the
  verdict is in before the first of them arrives. We kept the millisecond rather than wait for them.
- **Silence fed on itself.** With 2,144 processes starved of CPU, switches called each other silent,
  and the notices kept the machine starved after the load had gone. A switch that finds it was wrong
  now doubles its patience (`ccac084`).
- The soak found several ways in which a link was held out too long: see [soak.md](soak.md).
