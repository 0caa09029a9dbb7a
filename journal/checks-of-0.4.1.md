# Long checks of 0.4.1

## The audit, six times running

`./dev audit` runs both audits. These runs were of `34377adb`, on 32 cores, beside builds and tests at normal priority. All five passed, and none was repeated. So did the sixth, within CI at `859b9f02`, in 13 minutes.

| run | minutes | idle | stolen | load average at its end |
|---|---|---|---|---|
| 1 | 12 | 10% | 0.4% | 75 |
| 2 | 12 | 5% | 0.3% | 100 |
| 3 | 11 | 1% | 0.2% | 176 |
| 4 | 10 | 1% | 0.1% | 184 |
| 5 | 12 | 3% | 0.1% | 177 |

## Fresh seeds, at `34377adb`

| mode | first seed | seeds | failed |
|---|---|---|---|
| `--elastic` | 9270100000 | 6,000 | 1: a sound host was left out. It is mended, and the mode has since drawn more kinds of fault. |
| `--combined` | 9271000000 | 4,000 | 8, of which 4 were [the checker's error](replaced-tests.md#stricter-after-the-second-reading). None was a hang. |
| `--planes` | 9272000000 | 4,000 | 3, none a wrong answer or a hang. |

## Reproducers of earlier releases' bugs

At `590180f9`, beside a load of about 160, 111 of 117 passed, as did the ten of PyTorch. One that needs 25 GB and the two of upgrades were not run.

| reproducer | why it did not pass |
|---|---|
| `data_class_blackhole` | A new bug, [since mended](stuck-queue-goes-unnamed.md). |
| `known_soak_seeds`, `lossy_links_go_unfound`, `slow_link_hides_a_lossy_one`, `unshaped_links_blamed` | Each is a known issue. |
| `grouping_skews_paths` | Its control failed, by the known issue of a starved sender. |
