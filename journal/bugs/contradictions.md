# The documents contradicted each other in 28 places

> **Bugs of 0.4.0.**

A reading of 0.4.0's documents, headers and docstrings found these. The rule: the stronger statement counts, a shortfall is a bug that [the known issues](../../docs/known-issues.md) list, and each figure stands once.
A model checked every row against the documents of 0.4.1, by reading. "Listed" means that the promise stands and the bug is open.

| | the question | how it is settled |
|---|---|---|
| 1 | Does `exit()` wait for sends? | Yes, for a second at most. `weft.h`, the guide and the changelog agree. |
| 2 | Which of two clients' sends wins? | The last to reach the receiver. `weft.h` now also says that one which has stood still for its timeout fails, rather than replace a file. A refusal where the order cannot be proved is listed. |
| 3 | Can a failure go unreported? | No. The call syncs a record, and failures beyond 4,096 are counted and logged. The case of an application that cannot write that record is listed. |
| 4 | Can a source that changes be saved? | No. A send that 0.3 began is listed. |
| 5 | Can a file have its name unchecked? | No. One that root changes just before the rename is listed. |
| 6 | Are inputs written? | Only where an output lies over them, and then an error restores them, through an accessor too. The guide no longer says "never". P16 keeps its words, which already speak of calls in place. |
| 7 | When may `auto`'s bits change? | For a slow cable, a lost port or a measured round trip. The guide, the docstring and the changelog name the lost port. `weft.h` counts it as a slow cable. |
| 8 | Is the average of equal values exact? | Yes, but for a ring of thousands of hosts (P235). `accuracy_test.cc` demands that. The soak's page says only what the soak checks, which is less. |
| 9 | How much may a named algorithm err? | As much as a balanced tree (P87). The soak and the audit demand that. They allow four roundings only to `auto`, and at the top of the range, where a partial sum has one bit less. |
| 10 | Does leaving with an unmatched receive abort the group? | No. NumPy's `Group.close()` did, and has been mended. `test_closing.py` shows that, and the changelog says so. |
| 11 | What do others get from a rank that leaves with unfinished work? | `AbortedError`. The guide's table gives `PeerLostError` for one that "leaves while others need it", and its section on endings says that unfinished work aborts. |
| 12 | Is a dead process noticed at once? | Yes, while its daemon runs. Otherwise within about a second of a call's waiting for it (P221). Only the API's guide now gives these times. |
| 13 | Can a low share make a call time out? | No. A tenant with very many queues still does, which is listed. |
| 14 | What do files get of the link? | Their weight's share of the whole link, with any number of lanes, and a test checks that. Of what a step leaves, they use as much as one lane carries. The API's guide now says so. |
| 15 | May a client have any number in flight? | Yes. A tenant's call still fails if its clients together pass their share, which is listed. |
| 16 | How long does a new config hold the packet thread? | 5 ms at most. The 14 ms of a drain at full size are listed. |
| 17 | Do the 5 ms hold at any rate and size? | Yes. DPDK on slow links, slow receivers and crowded machines are listed, and are no longer called limits. |
| 18 | What does a cable at half rate cost? | The promise is 1.10, on any number of lanes. The README's result is for another case, with two slow cables. Small tensors and the step in which a cable slows are listed, and their figures stand only in the README. |
| 19 | May starved hosts get sound links blamed? | No. That has moved from the limits to the known issues. |
| 20 | Can a drain lapse, or a drained link carry data? | A lapse while all its disks are out of reach is listed. A drained path is used only when all others have failed (P4, P60), and `weft status` then exits with 1. |
| 21 | Can `apply` undo a cabling after a restore? | No. If the later cabling's hosts are all silent it can make a rival, which is listed. Both are kept. |
| 22 | May two hosts have no plane in common? | `auto` joins them when faults part them, and the calls that still time out are listed. A plan must give them a common plane, since a message needs one, and its guide now says why. |
| 23 | How many planes does the wire carry? | Up to eight. The sentences about plane 0 were out of date, and are gone. |
| 24 | Is the floor 1.03 or 1.04? | 1.04, with payloads of 4 KiB. The 1.03 left out acknowledgements. It stands only in the README. |
| 25 | Is a tenant held to its share? | Yes. Each way round that is listed. |
| 26 | What does the token allow? | The threat model now names cablings and rotations too. |
| 27 | Do 1% of drawn worlds break a promise, or 4%? | About 1%, of 2,000. The 4% are from an older comparison of policies on 200, and their page now says so. |
| 28 | Is the list of promises full? | It now has all that the reading found, each with its guards or the word that it has none. |

## Promises that had been narrowed

P15, P25, P33, P37, P39, P72, P84, P108, P109 and P252 stay narrower than in 0.3, since the changelog says so.
P287 said that unseen failures leave the exit status alone, which was itself a listed bug. It now says 1, and the changelog has the upgrade step.
P49, P65, P71, P80, P91, P100, P214, P255, P258, P283, P306 and P307 have their stronger words back in [the list](../../tests/promises/list.md).
Of those, P214 did not hold, [and is mended](freed-address-returns-early.md). P91 does not shorten the day for which a send that nobody waits for keeps trying (P285).

The bugs of rows 4 and 13 have no script in `tests/open_bugs`.
