# A queue refused its 2^31st message

> **Bugs of 0.4.0.**

A reading of the client found it. A connection of NCCL that sends 25,000 messages a second gets there in a day.

**Cause.** A sequence has 31 bits for the number of a message.

**Mend.** It has 24 more for the *lap*, which are on the wire only when they are not 0. The last number of each lap is left out, since a daemon uses it to ask whether a rank has left. The library begins a lap when the last has ended, so that timeouts count as in one queue.

**Cost.** One pause of a round trip in each lap. A daemon of 0.4.0 drops the packets of later laps, which its own ranks cannot reach.

**Test.** `weft soak --clients` begins three groups in ten just before the end of a lap. `LapsSurviveTheWire` is in `tests/unit/wire`.
