# Survivors, checked from outside

> **Proof.** Real clients of a job that loses hosts recorded every call: no wrong answer, but votes that wait too long.

The vote's own tests strike with one fault at a time. `tests/promises/survivor_episodes.py` runs nine processes on six hosts with two planes, on the programs that ship and
with the default timeout. While a host is lost, some daemon restarts or pauses, or a plane fails, about once a second. No run gave two successors, two outcomes, a wrong sum or a needless exclusion.

| bug | what was seen | cause | state |
|---|---|---|---|
| | A step by `halving-doubling` on four hosts lost one, and the survivors got `WEFT_UNAVAILABLE`. | The call was checked only against the first group. | Mended: a step refuses that algorithm. A fallback after the loss would not do, since a rank that begins the step after the vote is refused while the others fall back. |
| H60 | A cut host gets `WEFT_TIMED_OUT` for ever. | A rank's memory holds only its parent's decision, and a daemon's holds older ones until it restarts. | Mended: see agreeing-on-survivors.md. |
| H61 | A stuck rank or a split held a majority up for over 60 s, and two deaths for over 120 s, with a timeout of 10. | A new proposer counts its rounds from 0, and so does one that has been without a quorum for three rounds. | Likewise. |
| H62 | Those two deaths had to wait at all. | One rank died while its daemon was down. The new daemon does not know the group, so it is silent, and only the other host is the suspect. | Likewise. |

`survivors_of_deaths`, `survivors_of_silence`, `survivors_of_partitions` and `survivors_dpdk` broke P112 when they met H61. The part that CI runs loses one host at a time, and so did not meet it.

The check's own mistakes: it asked for `halving-doubling` on six hosts, went on with a client that had given up on its frozen daemon, and timed a step by when its record arrived, which included checking the sum.

In 15 of 64 waves of deaths, the lost rank's input still counted. No newcomer is killed between its ticket and its first step, and `shrink` and `drop` are not called.
