# One timeout for each queue

> **Collectives and clients.** Every query is answered, and the culprit is whoever has held the queue up for longest.

**The problem.** Twelve predicates, a list of warnings and a list of lost peers chose whom a timeout named, each added for a seed ([F21](bugs/f21-known-soak-seeds.md)). Each of a queue's 16 operations had its own timer and
sent its own queries, those behind them had timers of a second kind, and calls in the client a third. A peer whose ranks were late ignored queries, so it looked like a dead one. Nothing could say that a host had been unreachable for 30 s.

**The rule** is in [the protocol](../docs/protocol.md#streams). Every query is answered, with one of four standings. `LiveHosts` holds who answers, this host included. The first operation of a queue looks at
the queue's one deadline (`QueueDeadline`, which the daemon uses too), and charges the time since its last look to each peer that shows a symptom. The culprit is the surest suspect with the most time. Warnings carry a symptom's number and no words.

| question | options | chosen |
|---|---|---|
| how the end of a chain becomes known | In the answers, hop by hop. Or by a warning to the group | Warnings. Answers do not pass a host that still advances, and so asks nobody (`LostPeer.*`) |
| a dead host or late ranks | A late rank is the surer cause in the soak | The dead host, once it has been so for long: in a real job the late rank mostly waits for it in another group |
| time alone | An outage of 0.7 timeouts would outweigh a rank that never came (`DarkLink.*`) | Four classes first, and time within each |

**What failed.**
- Witnesses warned at their rounds, which all hosts that stalled together have at once: 40 of them made 62 broadcasts. They now warn between rounds, at a time that differs by host, and make under 20.
- Time charged to a peer's cable stayed there when a later verdict moved the blame to this host's own. It now belongs to the pair.
- A peer that had denied a stream stayed lost when it fell silent. Two of 4,000 fresh seeds with short timeouts then called a host lost that was only out of reach. A denial now counts only while opens are answered.
- Seed 28028 then timed out needlessly: three repeats in a row took a dead path that had no label yet, while opens were answered by another. The first urgent copy now takes the path of the last answered open.

**Result.** 439 lines fewer in the transport and the daemon's service to clients, with the new features. The wrong culprits 441305250, 441817584, 441821968 and `--combined` 2227 pass, as do 441302686 and `--combined` 2656. Some of that may be chance, since other packets are sent.

Of 170,000 fresh seeds from 553,030,000, plain, with three lanes and `--small`, the 34,761 that have an outage or a short timeout were run to the end of their faults. None named a wrong culprit, and three failed.
553108850 ends late and 553060454 breaks *shared names*, as both did before this rule. 553134007, with three lanes, did not: a host that restarted twice still waits at the checker's limit. None was traced, or run on to its end.

**What no rule for timeouts mends.** In 900111578, 900364895, 169167 and 441849085 faults multiply on one cable, which keeps under 3% of its rate. 900885394 and 900965394 are as F21 says.
In 441500773 the controller is dead for good, and a restarted host has no path set. 441846455 is a file's offer. 441759383 still ends late.
