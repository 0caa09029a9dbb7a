# Bursts, batches and small operations

> **The two drivers.** Bursts and batches as the unit of bookkeeping, and fewer messages in a small operation.

**The problem.** Every packet passed the turns, gates, windows and pacer alone, and was saved and followed up alone. With cold caches that cost 600 to 900 ns, and no function stood out.

`bench/micro/node_bench.cc` joins two hosts in memory over 32 paths, with warm caches. Figures are for one packet sent, received and acknowledged, and include the benchmark's own wire.
Times are the range of three runs in turn on a busy VM. Instructions are by `valgrind --tool=callgrind --toggle-collect='*bulk(*'`.

| | ns | instructions |
|---|---|---|
| before | 288 to 397 | 3,430 |
| bursts and batches of one | 306 to 411 | 3,660 |
| of 64, in runs of one, as for bypass | 183 to 260 | 1,740 |
| of 60, in runs of 15, as for sockets | 82 to 115 | 900 |

With runs of one, what is left is a path and a receipt for each packet, and about a third of it is the laws that each receipt feeds. Feeding the windows once for several receipts is the next thing to try.

| question | chosen | not chosen, and why |
|---|---|---|
| Who asks for bursts? | The driver, when its thread is busy or its socket groups packets. One law then bounds them. | Always, in the simulator too. It took a fifth to a third less processor time on three of the jobs below (one run each), but draws all of CI's soak seeds anew. |
| The scoreboard | Still an entry for each slot. | One for each burst. With runs of one it needs a path for each slot anyway, and the scoreboard is 7% of the time. |
| A receipt with a count | Windows, weights and the standing queue take the count. | The mean delay too. One run would then be the whole mean, and no path would stand out from it. |
| May a run span bursts? | No, so a `Way` keeps no state for it. | |

Worst step over the ideal, on 64 simulated hosts at 400 Gb/s:

| | singly | bursts of 64 | and runs of 15 |
|---|---|---|---|
| ring of 32 MiB | 1.056 | 1.052 | 1.163 |
| `auto` | 1.058 | 1.054 | 1.054 |
| all-to-all | 1.085 | 1.083 | 1.108 |
| incast | 1.074 | 1.066 | 1.074 |

With bursts of one, 150 seeds of six modes of the soak printed the same packets as before.

## Small operations

The core takes 4 us for 8 bytes and 7 for 64 KiB. The kernel takes about 5 us for each message, so only fewer messages and round trips help.
The benchmark puts barriers between its sums, and a ticket fitted only a repeated call, so every sum shook hands.

| messages from one host, for two barriers and a sum, with payloads of 8,896 bytes | 8 B | 64 KiB |
|---|---|---|
| before | 12.2 | 19.2 |
| a short range takes one path for each message, and a fresh base of delays is kept | 10.5 | 12.4 |
| and data follows its open at once | 9.5 | 9.7 |

The last also saves a round trip of two. Putting the call's fingerprint into the ticket's id would save the open too, but a receiver must know the id before it knows the call, which leaves about 40 bits to compare.
An announced call has ids of its own, or with its open lost it would pass for a repeated one. The soak did not find that as a planted bug in 100 s, so `announced_calls_test.cc` has it.

`run-fast.toml` gains little from any of this. In a small copy of it, the top of the profile is the kernel's copies for the switch processes, the check of the results, and tags.
On a VM with 32 AMD cores, in turn with 0.3, it took 263 to 269 s of processor time against 265 to 290, and no less wall time. One run of each gave a worst step of 3.07 against 3.04, where the limit is 1.3.
