# Dropped for recalling too much

**How it showed.** A tester of the clients had 96 ranks of one tenant exchange messages between all pairs in 58 groups, and restarted their daemon. It dropped them again and again, as having broken the protocol.

**The cause.** A client recalls to a new daemon the successes of each queue that it has used. A tenant's budget for those is 2^20, and whoever passed it was dropped.

**The fix.** A recall beyond the budget still ends the calls that wait for it, but is not kept, and the log says `recalls_exhausted` once. Departures, which drew on the same budget, have 2^17 to spare.

**The test** is `SessionTest.RecallsBeyondTheBudgetAreNotKeptButTheirClientIs`. A first one sent a million recalls through a socket, and took a minute.

**Where it stops.** By reading, an operation beyond the budget can time out, if the restart came after one of its ranks had finished and before another had. Nothing that is forgotten gives a wrong answer: see `Outcomes`.

**A second tester** twice used up a tenant's budget before its ranks came back, and removed the file `successes`. Their sums and messages went on, and none was wrong or came twice.
