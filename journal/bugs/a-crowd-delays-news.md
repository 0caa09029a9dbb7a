# Among over 5,000 awaited peers, a departure or the end of a hold was noticed seconds late

> **Bugs of 0.4.0.**

A reading of the code found it. Both were found only by a round of queries, and a crowd makes those rarer.

**Mend.** The first round comes within a second, whatever the crowd. A host remembers who asked, and answers again when the rank goes. The library tells the daemon of an end of a hold that it has not seen by the watchdog's next look.

**Test.** `ManyAwaitedPeers.DoNotDelayTheNewsOfADeparture`. The end of a hold in a crowd has none.

**Cost.** A host remembers 65,536 queries, and not 8,192. If that one answer is lost, the news waits for the next round.
