# Helpers for a host's several ranks

> **Collectives and clients.** The daemon's helper threads sum ahead of the lanes and copy results behind them, on the ranks' cores. Eight ranks gain up to half, and still miss their limit.

**The problem.** A lane read every rank's input and wrote every rank's output, slot by slot. With eight ranks, two hosts took 3 to 6 times as long as with one, while the ranks' own cores stood idle. The limit is 1.6.

## Who does the work

Every design reads each input once and writes each output once, so `ranks_roofline` timed that alone first. It is for two hosts of eight ranks and 100 MiB, with a thread for each rank, on two VMs of 32 Zen 3 cores.

| | ms, in three runs |
|---|---|
| shared memory, whoever's threads they are | 38, 39, 45 |
| ordinary memory, with a copy of the result for each rank | 104, 104, 129 |
| the same, if all ranks of a host deliver from one copy | 76, 95, 108 |
| *for comparison:* a whole call with one rank, on one lane over sockets; on four through DPDK | 63 to 86; 18 to 21 |

| option | |
|---|---|
| Ranks map each other's memory, and each sums its share | It moves the same bytes in shared memory, and saves a sixth in ordinary memory (the third row). But a call in shared memory would then need every rank to run, and a rank that returns could not reuse its buffer while a paused one still reads it. Descriptors would pass between clients, and again after each restart. Not built. |
| More lanes | Measured: four in place of one halve the time, but the ratio stays above 3, and lanes' cores are the ones that are scarce. |
| **The daemon's own threads, on the ranks' cores** | Chosen. Only the daemon touches a rank's memory, as before, so the clients' protocol, their failures and tenants' isolation are unchanged. |

So in ordinary memory each rank still holds a copy of the result. That is memory, and a sixth of the time, left on the table.

## Nobody waits for a helper

**Sums are read ahead,** as in a page cache: the first read of a piece asks for the next few. That needs no schedule, so it serves plans that grow. A lane that finds no sum computes it as it always did.
Helpers take the latest piece first, so that when they fall behind they do not sum the very piece that a lane is summing. With eight ranks and one lane, lanes found 76 to 99% of their slots, and mostly over 97%.

**Copies follow the saves.** Lanes write the first rank's output, and a piece is copied to the others once all writes to it are saved. Beyond a backlog of 32 MiB a lane copies as much as it adds, and it makes the last copies itself before it claims success. That took under a millisecond.
A mark for each piece outlives the daemon. Every write clears its piece's mark, so no plan or restart needs a rule of its own.

A tenant can forge its progress, and so leave a lane gigabytes to copy at the claim. So a resumed call holds its streams' last slots back while the backlog is long. A tenant's helpers also stay off its cores, where it could keep one from letting go.

## What failed

- **Helpers changed bits.** Which of two NaNs wins depends on whether an element lies in a vector or in a loop's tail, and helpers cut the tensor elsewhere than slots do. An existing test with random bits caught it.
  A piece whose sum is not ordinary is now thrown away, and a slot is either found whole or summed whole.
- **On the lanes' own cores they cost 3 to 55%,** and for two ranks they gained nothing. Such calls now get none.
- **A lane that an operator had pinned was moved** whenever its thread started another. It now stays.

We guessed that lanes wait for sums that lie in another core's cache, and that bursts of helpers starve them. Each row is one run, in ms for 100 MiB and eight ranks, on one lane. Runs differ by a fifth, so nothing here shows.

| variant | sockets, shared | ordinary | DPDK, shared | ordinary |
|---|---|---|---|---|
| **as built** | 151 | 226 | 123 | 183 |
| sums written past the caches | 155 | 223 | 115 | 169 |
| four helpers, and not eight | 172 | 209 | 104 | 187 |
| ranks' frames written through the cache; and a lead of 4 MiB | | 231; 214 | | |
| a lead of 32 MiB | | 216 | | |

## What it gains

Two hosts sum 72 MiB on a Zen 3 VM, three runs of each build in turn, in ms. The roofline was 26 in shared memory, and 76 in ordinary memory.

| lanes | memory | one rank | eight, before | eight, with helpers |
|---|---|---|---|---|
| one, over sockets | shared | 50 | 129 (127 to 143) | 92 (91 to 119) |
| | ordinary | 59 | 217 (205 to 226) | 150 (143 to 154) |
| four | shared | 28 | 76 (76 to 88) | 59 (57 to 63) |
| | ordinary | 32 | 119 (116 to 134) | 127 (111 to 133) |
| one, through DPDK | shared | 27 | 128 (126 to 160) | 68 (66 to 78) |
| | ordinary | 43 | 190 (176 to 207) | 122 (118 to 130) |
| four | shared | 14 | 60 (52 to 68) | 49 (46 to 52) |
| | ordinary | 20 | 120 (107 to 126) | 109 (108 to 111) |

Three ranks took 20 ms for 25 MiB, against 23, and 0.39 for 64 KiB, against 0.45. The whole benchmark took 11% more processor time.

**The limit of 1.6 is missed in every row.** In four of them the roofline alone exceeds it, so no design could keep it where two hosts share this memory.
But a call takes about one rank's time *plus* the roofline, and up to 30% more, where we had expected the greater of the two. The lanes find their sums and copy nothing, and are slow all the same.
We suspect that they share physical cores, and their links to memory, with the helpers, or pay dearly to wake them. That was not measured: it needs a profile on a machine whose cores are known.

## On devices

Ranks do not yet reduce on their devices first. That needs kernels that read other processes' device memory, and the tests' stand-in cannot compute, so nothing of it could have been checked. No GPU could be had.

**CollNet cannot take device pointers alone.** NCCL 2.32.7 keeps one `gdr` attribute for an adapter, and CollNet's is read first (`graph/topo.cc`). So the plugin would then get device pointers for its messages too.
Under LL128 a GPU reads those before they are complete, and trusts each 128 bytes to land at once, which CUDA's copies do not promise. That could give wrong sums, so it waits for a GPU.
