# The settings that ship

> **Placing packets.** A real network got the lab's delays, and took 100 ms over a blackhole. Now an operator sets none.

**The problem.** For a real network, `weft init` took a `hop_delay` of 50 us and a `stall_allowance` of 100 ms from the lab's
code, which had chosen them for switches that are processes. With those a blackhole's verdict took 105 to 141 ms, where the
simulator, with settings of its own, said 0.1 to 0.3. Nothing could run the one with the other, so no test saw it.

**What we did.** `weft init --switches external` now writes what the simulator assumes (`suit_to_hardware`, in
`src/config/cluster.h`), and `weft sim --fabric DIR` takes every setting from a fabric's directory. The allowance had stood for
four different things, which had to be taken apart first:

| it stood for | now |
|---|---|
| a switch that stalls | `stall_allowance`, which is zero unless the operator asks |
| a prober that stalls | It sees that on its own clock, and forgets its counts. A driver hands in what has arrived before any timer runs. The control loop is as late as the others. |
| a stall in the host's kernel, on its own cable, where there is no control | A verdict on that cable waits 1 ms if nothing gets through. It steers no data, so the wait costs nothing. |
| a daemon that is slow to answer the controller | `management_stall`, 100 ms on every real fabric. No packet waits for it. |

The 50 us had also sized the daemon's queue in the kernel, which is about how late a process wakes and not about the network.
That is now its own 200 us. The number of probes in flight follows the measured round trip.

**Options that lost,** by argument.

- *A generous first guess, measured downwards.* Windows start at the guess: 400 us at 400 Gb/s is twenty switch buffers. Probation
  and the choice of algorithm must agree between hosts, so they cannot follow a measurement at all.
- *A second meter, for the probes' own round trip.* A late probe already lengthens the wait on its cable, and the control protects
  every cable but the host's own.

**What is left.** `auto` chooses its algorithm by the guess. On hosts that take far longer than a microsecond over a packet, it
keeps to rings down to smaller sizes than it should. `--hop-delay` still corrects that.

`tests/system/test_shipped_settings.py` holds the result: a blackhole is found within 5 ms with up to 150 us of jitter, and
hosts that are frozen for 0.1 to 220 ms get no link blamed.
