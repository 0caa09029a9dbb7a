# Long checks of 0.4.1

> **Proof.**

## The audit, six times running

`./dev audit` runs both audits. These runs were of `34377adb`, on 32 cores, beside builds and tests at normal priority. All five passed, and none was repeated. So did the sixth, within CI at `859b9f02`, in 13 minutes.

| run | minutes | idle | stolen | load average at its end |
|---|---|---|---|---|
| 1 | 12 | 10% | 0.4% | 75 |
| 2 | 12 | 5% | 0.3% | 100 |
| 3 | 11 | 1% | 0.2% | 176 |
| 4 | 10 | 1% | 0.1% | 184 |
| 5 | 12 | 3% | 0.1% | 177 |

## Fresh seeds

None gave a wrong answer or a hang. Each that failed is in `tests/open_bugs/failing_seeds.txt`. The 16 in 100,000 are over the limit of ten, and were not traced. Six of the ten with planes fail at `0bce344e` too.

| mode | commit | first seed | seeds | failed |
|---|---|---|---|---|
| `--elastic` | `0bce344e` | 73000000 | 10,000 | [2](bugs/f21-known-soak-seeds.md#two-seeds-of---elastic) |
| `--planes` | `ceebb5f7` | 81000000 | 10,000 | 4 |
| `--combined` | `ceebb5f7` | 82000000 | 10,000 | 6 |
| plain | `ceebb5f7` | 83000000 | 80,000 | 6 |

Seed 312 of `--lossy`, which is one of CI's, began to fail when longer records moved its course by some microseconds. A link that corrupts 2% is judged gray by chance, is then probed less, and never fails. No mend was tried, and the seed is listed.

## Fresh worlds

At `0417f07f`, 996 of 1,000 kept every limit: 936 of 940 from number 910000, and all 60 with `--planes`. In 910099, 910312 and 910606 a step took 1.31, 1.33 and 1.42. In 910254 a link took 21 ms to be cleared, where 20 are allowed.

## The last check of a record

An outside test recorded clients' requests at `c78b6beb` while nodes were killed, paused and cut off. Of 14 runs, 13 kept every promise that they judge. In one episode a call beside an absent rank failed on time, but with `WEFT_PEER_LOST` and not `WEFT_TIMED_OUT`, against P31. That rank lived, and its daemon had restarted 0.6 s before.
It did not repeat in about 900 groups aimed at it, and was not traced.

## Reproducers

At `ceebb5f7`, beside a load of about 140, all 133 scripts of the bugs of 0.4.0 passed, as they did again at `c78b6beb`. So did 113 of the 118 of earlier releases, the ten of PyTorch and the two of upgrades from 0.1.

| reproducer | why it did not pass |
|---|---|
| `known_soak_seeds`, `lossy_links_go_unfound`, `slow_link_hides_a_lossy_one` | Each is a known issue. |
| `call_takes_anothers_timeout` | Its four checks hold. But it leaves a failed send unseen, which [now turns its exit status into 1](bugs/failed-send-leaves-exit-statuses.md). |
| `questions_exhaust_descriptors` | It waits for one sweep to remove old records, which [now takes two](bugs/sweep-hides-receipts-from-a-backup.md). With a second restart it passes. |
