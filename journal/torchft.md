# Going on when a host is lost: torchft

> **Collectives and clients.** A host that has lost only the fabric still sends heartbeats, so it must take itself out.

A job of 2,048 hosts loses about eight a day, and a Weft group fails as a whole. torchft forms a new
group from the replicas that remain, so it seemed enough to subclass its wrapper and make a Weft group
in `_create_pg`. That passed with a killed process and a frozen host, and both passes were luck: the
fault had fallen between two steps. The test now cuts while the others wait for the victim's part.

## torchft's DistributedDataParallel does not survive an error

In torchft 0.2.0 its hook fails an assertion if waiting for an all-reduce raises, as it does over Gloo.
It survives over NCCL, whose failures arrive through `errored()`. So ours do too, from `configure()` and
`allreduce()`. Swallowing every error would be wrong: torchft applies a checkpoint that seems to have
arrived before it asks whether the step failed.

## A host that has lost only the fabric

Heartbeats use the management network. With its cable cut, a replica joins every quorum and fails every
step for all. Only the replica can take itself out, by not asking for the next quorum. How does it know?

| option | |
|---|---|
| ask the daemon whether its cable is marked failed | misses a leaf that has lost its uplinks, and a mark outlasts the repair by its probation |
| after a failed step, try the last group's hosts | saves a second. But a sound replica whose peers had all died would stay away, and their replacements could start again from nothing |
| **when a group is formed, try hosts of the new quorum** | they are known to be alive, so their silence means that this host is the one cut off |

Only the last was built. The verdicts go through the quorum's store, so that the others drop the step
at once and do not wait out a second timeout. The replica waits in `errored()` and not in `configure()`,
because it may have committed a step that the others failed, and must first offer them its weights.

The probe is `ask_file` about a transfer that does not exist, which a daemon answers by itself. Our first
version asked several hosts at once under one identity. An identity names one transfer of its host, so
a sound replica heard nothing from its sound neighbour and stayed away too.

## From the cut to the survivors' next step

`bench/torchft_recovery.py`, five runs each, in seconds. The timeout is 5 s. The machine was busy, but timers make up these figures.

| | Gloo | Weft |
|---|---|---|
| process killed | 5.32 to 5.35 | 1.17 to 1.29 |
| host frozen and cut off | 5.31 to 5.37 | 5.65 to 5.72 |
| fabric's cable alone | no cable to cut on the loopback interface | 7.48 to 7.58 |

Gloo's time after a kill equals its timeout, presumably because only a ring's neighbour sees the connection close. After a silent loss
Weft is 0.4 s slower, since it grants 8% more than the timeout. It could be far quicker: hosts test their own cables. But
Weft promises that a job outlasts any outage shorter than its timeout, so that choice stays with the user's timeout.
