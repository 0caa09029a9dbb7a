# Plain switches: what is built, and why it is not in this tree

**The problem.** The switches in this tree stamp delays, trim packets and relay notices. No switch on sale
does that. The design in which hosts do everything is built, but it breaks limits that this tree keeps, so
it is in the history and not in the tree. Its last commit is `7cae459`, and `git revert af718cd` brings it back.

It has switches that only forward, congestion control from one-way delays, failure detection by hosts alone,
packets of IPv6, UDP and GMAC, paths as data, and the rough world's faults. Its own journal gives the options
and their numbers: `congestion-from-host-clocks`, `failure-from-hosts-alone`, `paths-as-data`, `rough-world`
and `replaced-tests`. Read one with `git show 7cae459:journal/rough-world.md`.

**What holds.** These are simulated p99 slowdowns against a limit of 1.3, on one to three seeds. Only the first
row was measured on the last commit, where all 368 unit tests also pass.

| scenario | slowdown |
|---|---|
| `sim-buckets`, `sim-rough-buckets`, `sim-gray` | 1.10, 1.23, 1.06 |
| `sim-few-paths`, `sim-herd` | 1.08 to 1.18, 1.14 to 1.15 |
| `sim-background`, `sim-crawling-links` | 1.08, 1.12 to 1.15 |
| `sim-shallow-incast` | 1.10 to 1.21 |

On real processes and 32 cores, `run-healthy` takes 1.06, `run-eight-ranks` 1.07 and `run-four-faults` 1.08.

**What does not hold.** All of these were measured shortly before the last commit.

| what | figure | what we know |
|---|---|---|
| The soak | 14 of 10,000 seeds from 14000001 fail, none with a wrong answer | Ten are timeouts or misnamed nodes. In two earlier ones, background traffic starved a degraded host uplink. Seed 7394 blames a sound direction. |
| `run-timing`, overload of 2 ms | 1.8 to 5.9 ms; 3.6 with the defaults | A full uplink is offered nine packets in a bin of eight. We do not know why. |
| `run-crowd`, 1.3 | 1.34 to 1.44 | The dark link takes 4.7 s to find, in the first step. |
| 1% loss of full packets only, clear in 5 ms | 10 of 16 seeds miss | Twice the probes cost a slowdown of 1.47 and still missed. |
| `sim-rough-buckets`, clear in 5 ms | up to 11 ms on some seeds | It is the fault that depends on size. Lighter patrols may have made it slower. |
| `sim-faint-loss`, `sim-two-paths` | 1.8 to 2.3, and 1.22 to 1.28 | |
| Fewer lines than before | health and steering have 3,600, against 3,200 | |

A dead leaf's links and a slow host cable are not named. The hosts' gossip has no unit test, and the linter
has a few complaints. The scenarios of 2,048 hosts, the audit and most system tests have not been run on
it, and the figures in its README and findings are still those of the old design.

**The hard part** is the budget for probes: enough of them to meet a rare loss within 5 ms will starve a slow cable.
