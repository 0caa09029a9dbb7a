# A vote with no majority held its ranks for over eight timeouts

> **Bugs of 0.4.0.**

**Found by:** the soak, with `--elastic --replay 7101202`. Four of eight hosts were ready, and two more answered only "wait".

**Cause:** Each new proposer waited anew for those two. While it did, it had a quorum, which put off every call's timeout.

**Mend:** After three timeouts, only a majority that is ready to go on puts a call's timeout off.

**Test:** that seed, which `tools/tiers/soak.sh` runs.
