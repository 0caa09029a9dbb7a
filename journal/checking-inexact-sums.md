# Checking inexact sums

> **Proof.** Whole numbers hid W30. What a wide reference costs each check, and what it found in the mend.

**The problem.** 447,040 calls under faults showed no wrong byte at `13b49423`, while its average of bfloat16 ones on 320 hosts was 0.80 (W30).
Nearly every check used small whole numbers, which add exactly in any order, and sends that followed one another (W31).

## What each check now does

| check | options | chosen |
|---|---|---|
| `weft run`, `weft bench` | Every rank sums all inputs: 512 million draws for each of 64 ranks in a step of 16 MiB. Or inputs that telescope, as in float32, whose partial sums are not those of independent data. Or each rank checks a share. | Shares, with digests that must be equal: one tensor's draws for each rank, at any size. The RMS is taken over all shares, since one alone is too noisy. |
| `weft sim` | The error's variance would need the number of terms and a weight, for which the word that stands for a payload has no room. The most roundings of any one term bound it from above, in 5 bits. | The most roundings. The signature falls from 28 bits to 23: one mistake is still always seen, and several cancel once in 2^22. |
| the soak | Each host checks its own result, or one does and the others are compared with it. | The second, which also checks for equal bits. A seed of `--inexact` takes 0.12 s of a core. |
| the audit, the outside check | Histories hold digests, from which no error can be measured. | Each rank compares its result with the reference, and records what it found. |

An RMS is judged only over 4,096 elements or more, so that three roundings (1.73) do not reach the limit of 2 by chance.

## With the reductions of `13b49423`

| check | result |
|---|---|
| 16 hosts, 4 MiB of bfloat16 | wrong, simulated and on processes |
| `weft soak --inexact` | 246 of the first 400 seeds fail |
| the audit of a healthy fabric | fails in its second round, on an average of int64 |
| the outside check | P85 to P93 are all broken |

## What they found in the mend, before it landed

- A float64 average turned an infinity into a NaN (3 seeds of 400). Among many ranks nearly every such element also held a NaN, which hid it, so half now have none.
- PyTorch's sparse all-reduce still rounded at each rank: 256 and ten ones gave 256.
- A reduce-scatter lacked workspace if one host had many of the ranks (5 of 3,000 random plans).

The ring's float32 sums still round at each host: 5.8 times one rounding's error on 64 hosts, where six levels of a tree give about 2.4.
The checks in CI allow for exactly that case. The outside check's `inexact_many_hosts` does not.

## Tests that were wrong

- A storm compared float averages with the sum over N, bit for bit, which means of means cannot keep. Its inputs are now multiples of 27,720, so that
  every partial mean is exact, and it still compares bits. A second reader noted that no division then rounds, so the wide references also require errors that lean to neither side.
- *Nothing hangs* took the peak of an operation's bytes for its progress. After a restart a stream to a host that is cut off counts nothing,
  which hid that another had finished (seed 312 of `--disputes`). Each stream's finish now counts, once.
- The first rule for P88 let a name never go back to an older file. A power cut may undo a rename that is not yet synced, and so not yet confirmed.
