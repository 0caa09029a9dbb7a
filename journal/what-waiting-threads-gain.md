# What waiting threads gain

> **The two drivers.** A thread that waits makes its own copies and matches its own receives: quicker rings, and the same training steps.

**The problem.** Under PyTorch, a step of experts took 1.13 to 1.14 of Gloo's time, with a limit of 1.05. A ring of small messages took 1.86, and once 2.46, with a limit of 2.
A blocking call woke the progress thread in vain, and woke its daemon before any input was copied. In a ring, a send ended only when the peer's polling thread had found it.

**The change** (8995d195). A caller that will wait copies up to 2 MiB first, and a thread that waits for a send asks the daemon for senders itself. The two were timed together.

## What it gained

The same tree ran with and without that commit, in turn, on six cores of an idle VM of 32 AMD EPYC cores. Steps had three runs of 9 to 40 samples, and calls six runs of 20. The later mend dfa69b8f was in neither.

| | ranks of a host | without, ms | with, ms | without, over Gloo | with, over Gloo |
|---|---|---|---|---|---|
| a ring of 8 B | 1 | 1.06 (0.94 to 1.24) | 0.45 (0.42 to 0.63) | 1.03 (0.94 to 1.48) | 1.64 (1.59 to 2.05) |
| | 2 | 0.71 (0.65 to 0.85) | 0.47 (0.42 to 0.49) | 1.43 (1.24 to 1.63) | 1.40 (1.28 to 1.46) |
| an all-reduce of 4 MiB | 2 | 14.2 (11.8 to 16.6) | 15.6 (11.2 to 16.7) | 1.76 (1.70 to 2.07) | 1.97 (1.66 to 2.43) |
| a step of experts | 1 | 499 (452 to 513) | 483 (471 to 497) | 1.11 (1.08 to 1.13) | 1.11 (1.09 to 1.12) |
| | 2 | 922 (859 to 965) | 935 (882 to 981) | 1.14 (1.11 to 1.16) | 1.13 (1.09 to 1.19) |
| a step of DDP | 1 | 1,771 (1,555 to 1,830) | 1,668 (1,567 to 1,723) | 1.02 (1.02 to 1.03) | 0.99 (0.93 to 1.06) |

**It stays for the rings. It did nothing measurable for experts, which still miss their limit.**

## Not understood

- With one rank a host, the ring's ratio rose although Weft's time halved: Gloo's ring, in the same processes, fell from 1.05 to 0.28 ms. We guess that the backend's polling thread had slowed Gloo too. So compare times as well as ratios.
- That all-reduce came after sends, rings and all-to-alls in the same ranks. When all-reduces come first, with three samples, it takes 0.77 to 0.88 of Gloo's time, before and after the change. This was not traced.
