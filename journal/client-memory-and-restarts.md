# One shared file per client, and a daemon that remembers nothing

> **Collectives and clients.** Progress lives with the application, and the daemon remembers nothing.

**Problem.** A daemon may be killed at any instruction and come back with an empty disk, and its
collectives must go on, adding nothing twice. Up to eight ranks share each operation, any of them may
die too, and none may be able to crash the daemon.

## What is shared

| option | why not, or why |
|---|---|
| A memfd for each buffer, registered with the daemon | A registry to bound, replay and race against `free`; a descriptor for each buffer. Not built |
| Scratch and progress in a file that the daemon makes and hands to all local ranks | Survives the first rank's death, but that fails the group anyway. After a restart, two ranks can come back holding different files. Not built |
| **One sparse, sealed memfd of 64 GiB for each client** | An operation is three extents and one bounds check. Reconnecting passes one descriptor. Costs addresses: at most about 2,000 clients in one process |

The daemon answers in that file too, never on the socket. So it has no reply queue to bound, and an
outcome that was written survives it.

**A wrong guess.** The library lends the scratch without planning, so it needs a bound. The first was
"three times the tensor, plus once per round for tensors under 32 MiB". A test that compares the bound
with real plans (`tests/unit/client/workspace_test.cc`) broke it at once: with 2,048 hosts and a long
round trip, `auto` exchanges a 188 MB tensor whole and wants 21 times that. What counts as small depends
on the fabric, so the daemon's welcome now says how many bytes a round trip holds.

## The moments at which a daemon can die

| it dies | what mends it |
|---|---|
| before or during an operation | Every rank sends its part again. The slot of the host's first rank says whether the progress words are this operation's, and names the schedule, so a daemon with other settings refuses instead of resuming wrongly |
| after finishing, before telling any rank | The same: progress is complete, and the peers' completion records answer for what was sent |
| after telling some local ranks | Those may free their buffers and exit, so the operation can never be gathered again. Hence two passes: *mark* every local slot as succeeded, then *tell* each. A marked rank needs nobody else |
| between two marks | Nobody has been told. A marked rank informs the new daemon before it informs its application, and the daemon then answers the others |
| between writing an outcome and waking its waiter | The library wakes all waiters when the socket closes |
| before a peer heard the last acknowledgement | Clients hand back the runs of sequences that succeeded, for their last 256 departed groups too |
| while the application computes | The library's own thread reconnects |

Left over: a second death, after the only rank that knew has exited, or the last case with every local
rank gone. Both end in a timeout, never in a wrong answer. Closing them would take a disk write for each
operation, which an empty disk would defeat anyway.

## A frozen daemon is worse than a dead one

The application must get an error, and may then overwrite its input. If the daemon woke, it would send
the new bytes before reading of the abort, and its peers would *succeed* with a wrong sum. A flag that
the daemon checks cannot help, since it may be frozen just after checking. So the library maps the
buffers in use again, privately, at the same addresses: from then on the application's writes go to
copies, and the daemon's view is fixed. The price is that the client must connect afresh.

## Do the tests see these?

Seven bugs were planted by hand, one at a time, under `tests/system/test_api_faults.py`. All were caught:

| planted | caught by |
|---|---|
| in-place output written straight over the input | random kills under load |
| progress words not cleared for a new operation | the same |
| progress words cleared on resuming | the same |
| succeeded sequences not handed back | the two tests that play one end of the socket; **not** by random kills |
| the mark ignored | the test that plays the daemon; **not** by random kills |
| no private mapping | the frozen daemon, whose memory the test reads |
| a forked child keeps the socket open | the dead rank, which has a child |

Thirty random kills do not find windows a few instructions wide, which is why those are scripted. On the
sound code, 20 runs of that file (600 random kills) all passed.
