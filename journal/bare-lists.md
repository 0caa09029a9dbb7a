# A bare list of hosts, and four hosts on a bridge

> **Collectives and clients.** With no racks, `auto` put every host in one row. It now presumes that neighbours in the list share a rack. On a bridge, short blocks wasted the kernel's messages.

## The problem

On an IP network, 64 hosts at 250 Mb/s took 1.05 of the payload's time for 16 MiB when told their racks and rate, and 1.6 to 2.0 from a bare list. The limit is 1.2.
We had blamed [a change to congestion](plain-ip-sockets.md#under-ecmp). That was wrong. In the simulator, `weft explain` showed a row's phases and no column's, and 8,500 opens for each call: a stream between every pair.

Each host counted as a rack, so every grid loaded the "uplinks" alike, and the choice fell to latency against streams. A bare list has a nominal rate of 20 Gb/s, which makes one more latency worth 512 KB, and 48 more peers only 277.
On fast links the true rate gave the same row. With half the uplinks, three quarters of every byte then crossed them.

## Options

| option | result |
|---|---|
| a ring where racks are unknown | 1.17 to 1.19 simulated, and 1.19 real. It also gives up `auto`'s rounding and its relief of slow hosts. |
| presumed racks in `weft init` | Not built. Hosts of one rack use a single path, so a wrong guess would lose the spraying. |
| presumed racks of four | Not built. They fit most real racks, but 1,024 hosts would have 256 rows. |
| racks inferred from round trips or hop counts | Not tried. Only this would serve a list in no order. |
| **presumed racks of about the group's square root, in the grid alone** | Chosen. That grid also has the fewest streams, so a wrong guess costs no host a byte. |

Simulated slowdowns, on one seed:

| | before | after | told all |
|---|---|---|---|
| 64 hosts at 250 Mb/s that assume 20 Gb/s, three steps | 1.22, 1.26, 1.33 | 1.17, 1.12, 1.11 | 1.05 |
| the same, with a blackhole in the second step | | 1.12 | |
| 4 racks of 8 with 4 uplinks, 400 Gb/s | 1.83 | 1.07 | 1.07 |
| the same with 2 uplinks | | 1.08 | 1.07 |
| 5 racks of 6 with 3 uplinks, which the guess does not divide | | 1.09 | 1.07 |
| 4 racks of 16 with 8 uplinks | | 1.07 | 1.08 |

On real processes, by `./dev peers --bare-list` on a quiet machine of 32 cores. Each figure is one run's median step:

| | `auto` | ring | processor seconds for each GB, under `auto` |
|---|---|---|---|
| told the racks and the rate | 1.06 | | 11.1 |
| a bare list, one row | 1.58 | | 16.8 |
| **presumed racks** | 1.20, 1.11 | 1.19 | 13.3, 13.5 |
| the same with a blackhole: the median step, and the worst | 1.18, 1.25 | | 13.7 |
| the wait for an acknowledgement scaled by the measured slowness | 1.19 | 1.16 | 13.2 |
| that wait at least 1.3 ms, as with the true rate | 1.14 | | 12.8 |
| the kernel's queue held to 0.8 ms, and not 2 | 1.11 | | 13.1 |
| held to 6 ms | 1.17 | 1.15 | 13.8 |
| `hop_delay` of 300 us | 1.20 | | 13.4 |

None of the last five stands out from the spread of the third row, so none was kept. **The limit of 1.2 is met with no margin.**
What is left is the unknown rate: with racks but no rate the simulator gives the same 1.11. Hosts send 65 acknowledgements for 100 data packets, against 29 simulated with the true rate.
The machine is short of cores for that: daemons computed for 37% of one call, and waited for a core for 33%.

## Four hosts on a bridge

25 MiB on hosts of two cores. One lane was always busy: 46 ms of processor time in a call of 44. A host's 4,420 packets took 1,356 messages, acknowledgements included, where the data would fit in 632.
Blocks were seven or eight packets long, and the end of each cost a part-filled message, an acknowledgement and a grant. A second lane only added messages, which is why it had gained nothing.

The table gives a call's time in ms, in shared and then ordinary memory, and then the daemon's processor time and messages in shared memory. Each pair is one run. Gloo took 26 to 33 ms.

| MTU | | times | processor, ms | messages |
|---|---|---|---|---|
| 9,000 | one lane, short blocks: as before | 44, 61 | 46 | 1,356 |
| | one lane, blocks of 256 KiB | 49, 50; 44, 48 | 47 | 1,190 |
| | two lanes, short blocks | 47, 42; 29, 48; 31, 38 | 56 to 68 | 1,850 |
| | **two lanes, blocks of 256 KiB** | 38, 35; 35, 34 | 47 | 1,120 |
| | and blocks of 1 MiB | 34, 33; 25, 33 | 47 | 1,070 |
| | and twice the scratch | 36, 36; 27, 34 | 50 | 1,110 |
| | and an acknowledgement for 32 packets | 31, 34; 32, 33 | 48 | 1,040 |
| 1,500 | two lanes, short blocks: as before | 38, 48; 43, 48 | 72 to 84 | 2,400 |
| | **two lanes, blocks of 256 KiB** | 34, 44 | 65 | 1,527 |
| | one lane, such blocks | 62, 75 | 61 | 1,613 |

A ring, and runs that are never shortened, gained nothing. Two hosts took 21 to 26 ms on either one lane or two, and Gloo 30.
Long blocks are only for a single row: with 16 slices in place of 64, the 64 simulated hosts above took 1.19 and not 1.11. Three to six simulated hosts on slow links changed no more than they do from seed to seed.

That is 1.26 and 1.19 of Gloo's time at 9,000, where the limit is 1.0, and 1.19 and 1.53 at 1,500, where it is 1.3. **Three of the four still miss.**

- **At 9,000** the daemon's 47 ms would take 24 on two full cores, and Gloo takes 29. Single runs of 25 and 27 show that this can happen. In the usual run the cores are a third idle.
  With short blocks and two lanes, `weft explain` had the ports waiting for a grant for 31% of a call and for a window for 15%, and the lanes waiting for a core for 8%. That was not measured again with long blocks, and pinning the lanes was not tried.
- **At 1,500** the daemon alone needs 65 to 68 ms, or 34 on each core, and the limit is 37. In ordinary memory the library's two copies of 25 MiB must fit on the same cores.
- **The profile is flat.** On one lane, tags were 16%, the kernel's two copies 12%, and sums and Weft's copies 9%. Only two other functions had over 1%, and the rest is mostly the kernel's path for each message.

## Changing the hosts

`weft cabling` changes an SRv6 fabric while jobs run. On IP that would need spare numbers, addresses in the cabling plan, and a table of addresses that lanes can follow. That was not built.
`weft hosts` only rewrites the two files, since a restart with more racks already worked, and keeps keys, numbers and records.

## The other tests

Under `pytest --ip` the first whole run of the system tests had 957 pass, 158 skipped and 42 fail, and that of the Python tests 328, 14 and 5. None of the failures was the product's.
All but three act on switches, and are now skipped too. One counted the 128 source ports as leaked descriptors, one was given its rate twice by the option, and one lacked a build folder to install from.
A second whole run of the system tests, eight at a time on four busy cores, had 968 pass, 197 skipped and 4 fail. Those four had passed the first time. No run has yet passed whole.
Two ran out of time: 400 synced sends in 8 s, and enough random stops on kernel switches. We first took the other two for the same, but they showed a race on any network.
A starved `weft up` saw a node's end and its own timer in one turn, and said "is up" before it failed. At idle priority beside a busy process it did so 6 times of 6, and never after the mend.

## Still open

- A list in no order of racks, on a network with fewer uplinks than hosts. Rows then cross the uplinks as the single row did. The simulator cannot shuffle a list, so this was not measured.
- A nominal rate far below the true one finds faults late. At 400 Gb/s, a blackhole in a step of 0.7 ms cost 1.47 from a bare list, 1.28 with racks but no rate, and 1.09 with the rate.
