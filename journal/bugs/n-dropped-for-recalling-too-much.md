# Dropped for recalling too much

> **Bugs of 9d21989: names, secrets and tenants.** Successes beyond the budget are forgotten, and their client stays.

**How it showed.** A tester of the clients had 96 ranks of one tenant exchange messages between all pairs in 58 groups, and restarted their daemon. It dropped them again and again, as having broken the protocol.

**The cause.** A client recalls to a new daemon the successes of each queue that it has used. A tenant's budget for those is 2^20, and whoever passed it was dropped.

**The fix.** A recall beyond the budget still ends the calls that wait for it, but is not kept, and the log says `recalls_exhausted` once. Departures, which drew on the same budget, have 2^17 to spare.

**Its test** has [been replaced](#one-share-for-all-successes). A first one sent a million recalls through a socket, and took a minute.

**Where it stops.** By reading, an operation beyond the budget can time out, if the restart came after one of its ranks had finished and before another had. Nothing that is forgotten gives a wrong answer: see `Outcomes`.

**A second tester** twice used up a tenant's budget before its ranks came back, and removed the file `successes`. Their sums and messages went on, and none was wrong or came twice.

## One share for all successes

**How it showed.** Clients that spoke the protocol directly recalled 2^20 runs and then one more, and a rank that had yet to hear of that one timed out. The budget counted messages, so a success that two ranks told counted twice,
and one busy group could use it up for all. It did not bound memory either: successes that were not recalled had no share. A tenant's calls grew its daemon by 5 MB for each group, of which it may have 8,192.

**Mend.** The budget is gone, and the operator's recalls are all kept. `Outcomes` holds 320 MB of each tenant's successes, whether recalled or not: four million queues, or three with tags.
Beyond that its largest group forgets its older half. The run of that group's collectives stays, and smaller groups lose nothing.

**Tests.** `SessionTest.APastSuccessIsKeptHoweverManyCameBeforeIt`, and the two of `Outcomes` on tenants. The case above now succeeds on a real daemon, which stayed at 320 MB through six million recalls.

**Cost.** Such a tenant can hold three times the recalls that it could, on each lane. A tenant's success costs a few more look-ups in maps.

**Still open** beyond that share: `tests/open_bugs/millions_of_queues_cost_a_timeout.py`. Any success may be the one that a rank has missed, so no bounded memory keeps all that could matter.
It takes a success of the tenant's largest group that a rank or a peer has yet to hear of.
