# One copy for a large call

> **Collectives and clients.** A large input passes through a few reused frames, and only the output is held whole. New copies get huge pages at once, and several threads make them.

**The problem.** A call in place in ordinary memory held twice its tensor besides. An all-reduce of 14 GiB was refused, since its two copies and its workspace of three tensors passed 64 GiB of addresses.
The first call of 256 MiB took 1,135 ms, and one after a pause 1,185, against 241 in a loop and Gloo's 268.

## Which copy to keep

An error must leave the input intact, so one of the two must exist whole until the outcome is known. These were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| Cut the call into several operations | All ranks would have to, whatever their memory. That changes plans and bits, and pieces that have succeeded still need their input kept. |
| Keep the input's copy, and pass the output through frames | A ring holds half of its output until it can send it on, and keeps partial sums there. The transport would also have to wait for room to write. |
| Free the input's pages behind the plan, as single calls did | A new page costs ten times its copy, in every call. And the input was still copied whole at first. |
| The last row, and swap each finished slice with the application's | It hides the copy at the end, but reads and writes every byte once more. A change of plan would have to swap back. |
| **Keep the output's copy, and pass the input through frames** | Chosen. The application's input is not touched until the call has succeeded, so it can be read again at any time, and a failure has nothing to restore. |

The price is that a result in place is written after the transfer, and not beside it, and that the rank must run all through the call.

## Frames

The room for the input is as large as before, but only its first frames are touched. The board says which frame holds each slice, and the daemon puts together the one slot in 230 that spans two.

**No stream can starve another.** A pool of fixed size could fill with slices for streams that are blocked. So the pool may grow to the whole tensor, and it is the daemon's wishes that are bounded:
each stream wants its share of a lead beyond what it has saved. Streams that have begun share the whole lead, since an all-to-all opens a few at a time. A share grows no faster than its stream's progress, or the first stream of a row to be answered would ask for 32 leads.

**The first version stalled in 10 of 385 seeds of `weft soak --staged`.** A stream that resumes, after a restart or a change of plan, asks whether the input of ranges that it has passed is present. Nobody wanted such a slice if the only stream that still needed it was far behind.
Slices that any stream has reached are now wanted when they are asked about.

An all-gather still holds its own part, since the local copy to its output runs ahead of the network. A send is copied whole, so that two ranks can swap a buffer.

## Addresses

The library does not plan, so it bounds a workspace by three tensors. A tight bound would have repeated the constants of `grid.cc`, which change. More than 64 GiB would have broken every `ulimit -f` that was set for it.
So the workspace now takes what is left if its bound does not fit, and the daemon says if that is too little. A tenant's library still gives pages to all of its workspace and frames.

## New pages

For 256 MiB of shared memory, in ms, on a VM whose host takes free huge pages back after two seconds:

| | making them | the daemon's first write | freeing them |
|---|---|---|---|
| faults of small pages | 228 to 284 | 140 to 155 | 96 |
| `MADV_POPULATE_WRITE` | 167 to 225 | 124 to 161 | 90 |
| one small page, and `MADV_COLLAPSE` | **25** | 12 | 1 |
| that, on pages which the host had taken back | 512 to 597 | 11 | 4 |
| that, on two threads; on four | 277 to 299; 156 to 164 | | |

[An earlier trial](huge-pages.md) saw only the fourth row, and dropped the idea. Small pages came from fragments that the host had not taken. Huge pages win wherever memory is backed, and the host's faults spread over threads.

A workspace is now kept from its first use, and for as long as that lasted. At 2,048 hosts its faults had been 18% of the daemons' time. And nothing is moved into huge pages below 5 Gb/s, where that cost a rack 20 core-seconds and gained nothing.

## What it gains

Two hosts on a VM of 32 AMD EPYC cores, three runs of each build in turn, with the commit before "Hold one copy for a large call in ordinary memory" as the old one.
**In three of the six runs the VM waited for its host for a minute or more, and all took up to twice as long,** so only the ratios within a run mean much.

| PyTorch's all-reduce of 256 MiB, over Gloo's time | old | new |
|---|---|---|
| the first call, on 32 cores | 2.10, 2.30, 2.37 | 0.32, 0.65, 0.92 |
| after a pause of 5 s | 1.46, 1.54, 1.82 | 0.43, 0.57, 1.18 |
| the first call, with all on 4 cores | 3.35, 4.52, 4.87 | 1.22, 1.25, 1.39 |
| after a pause | 2.85, 3.18, 3.85 | 0.80, 1.28, 1.59 |
| in a loop, on 4 cores | 1.25, 1.30, 1.75 | 0.91, 0.94, 1.15 |

That VM keeps its memory. On one that gives it back, with two or four crowded cores for everything, such calls took from 1.1 to 3.2 of Gloo's time: the fourth row of the table above.

| `./dev datapath`, in place in ordinary memory | old | new | limit |
|---|---|---|---|
| sockets, 40 and 160 MiB on one and two cores, over Gloo's time | 1.28 (1.07 to 1.45) | 1.25 (0.87 to 1.46) | 1.0 |
| DPDK, 300 MiB on eight cores, in the quiet runs, Gb/s | 24 | 33, 33 | 45 |

**Both limits are missed, and no gain over sockets shows.** Shared memory took 0.9 of Gloo's time there, and 33 to 44 ms through DPDK against 75.

## What is left, and what gained nothing

For 200 MiB through DPDK on eight cores, shared memory took 26 to 31 ms and ordinary memory about 48. Of that the last copy took 9 on eight threads, and the check of its pages 1.
Two hosts read and write 0.8 GB in those 9 ms, which is all that this machine's memory gives, and the input's copy moves as much again. So 44 ms, or 38 Gb/s, is the least here while both copies go through the memory.
Over sockets on two cores the two copies take 40 ms of a rank's time beside a transfer of 100. Only tensors that lie in shared memory can avoid them.

| variant, in ms for 200 MiB, three runs | DPDK, eight cores | sockets, one core |
|---|---|---|
| the old build | 72 to 78 | 194 to 243 |
| frames written through the cache, in the hope that the daemon finds them there | 58 to 64 | 208 to 223 |
| that, with a lead of 4 MiB and slices of 512 KiB | 76 to 89 | 205 to 227 |
| **frames written past the cache** | 57 to 66 | 182 to 215 |
| *on another VM:* that again | 45 to 67 | |
| with a lead of 64 MiB | 49 to 53 | |
| that, and one thread for the input; two; four for both copies | 62 to 111; 53 to 57; 56 to 79 | |
| that, and `memcpy` | 65 to 75 | |
| that, and no check of pages before each slice | 48 to 53 | |
| both copies whole and beside the transfer, as before, but on eight threads | 41 to 50 | |

So the threads are the gain in speed, and frames gain only memory. Two whole copies might be a tenth quicker.
