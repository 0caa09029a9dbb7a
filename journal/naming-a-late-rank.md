# Naming a late rank

> **Collectives and clients.** Progress reports carry its number, so the error no longer depends on a race of timeouts.

**The problem.** `test_a_rank_that_never_arrives` failed once under load. Only a late rank's own host knew its number, and other hosts waited a ninth longer so that it could speak first.
After the transport's early giving up, that left about 200 ms of a timeout of 3 s. The system was wrong, not the test: with the rank's neighbour calling a second after the other host, the number was lost every time.

| option | |
|---|---|
| a wider margin | No margin covers ranks that call at different times. |
| the late rank's host counts from a peer's first query | A rank would get less than its timeout. |
| **the answer to a progress query names the rank** | Chosen. It uses spare bits of the header, so no packet grows and no time changes. |

The daemon adds the name to a timeout that blames that host, unless there has been progress since the query.
A host that never asked the late rank's still names only the host and all its ranks, if a third times out first. To put the name in the abort would mend that, but changes simulated packets' sizes.

**What failed.** At first the parser refused the spare bits, so the answering host seemed silent.
