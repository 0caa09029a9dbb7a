# Small calls on many hosts: exchanges, and pieces under a packet

> **Collectives and clients.** Where the cluster file says `cheap_packets`, a tiny all-reduce takes a few exchanges among up to 16 hosts, and the columns of a short one share out quarters of a packet. Hosts on sockets keep their plans.

All figures are simulated unless they say otherwise: 2,048 hosts in 64 racks at 400 Gb/s, random placement, a repeated call.

## Where the time went

| call | took | ideal | the account |
|---|---|---|---|
| all-reduce of 4 KiB | 47.0 us | one trip is 4.75 us | ports sent for 2% and waited for inputs for 78%: eleven rounds, and 4.5 us for the last acknowledgement |
| all-reduce of 1 MiB | 79 us, 1.89 | 41.9 us | half of the hosts had their row's operands at 30 us, their column's at 48, the column's results at 62 and the row's at 74. Ports sent for 57%, and waited for inputs for 18% and for spacing for 9%. The busiest host carried 2.32 MB, not 2.10 |
| all-to-all of 2 MB on 256 hosts | 68 us, 1.70 | 40 us | 9.5 us for the first open's answer, 43 to 46 of sending, and a trip each for the last packet and its acknowledgement |

## 4 KiB: exchanges

In a round, each host swaps its sum with one host of each other part of its team (`src/core/collective/patterns/exchanges.cc`). Parts may be uneven, so no number of hosts needs extra rounds.

| plan | first call | repeated |
|---|---|---|
| recursive doubling, 11 rounds | 56 us | 47.0 |
| an earlier trial: 2 rounds, with 94 peers and more tickets | | 20 |
| **4 rounds with 24 peers, the rack's last** | 28.6 | **19.3**, or 118 times the ideal (seeds 11, 21 to 23 and 31) |

Four rounds fit in the 32 streams that have tickets. With the rack's rounds last, the last acknowledgement crosses two links and not four.
The aim of 100 times the ideal would need a plan that also cuts the packet up, with some 125 peers. That was not tried.

- **The first version summed each round's operands at once, and was wrong.** The transport takes an unfinished sum of many terms as proof that no host can have finished, and so lets the plan change. In an exchange others can.
  When two hosts lost their last common plane, the call failed (`HostsWithNoCommonPlane.FinishTheCallThatIsUnderWayWhenTheyPart`). It now sums by a tree of pairs, as recursive doubling does.
- **The estimate was too hopeful for larger tensors.** On 251 hosts, 100 KB went from 47 to 52 us and 200 KB from 57 to 76, and with buffers of 128 KiB, 30 KB lost packets. So what one round brings a host is held to half a trip's bytes.

## 1 MiB: who owns the columns

The tensor has 256 packets, so one host in eight owned a piece of a column. It took 63 packets and then sent 63, each 5.3 us, while its row and column waited.

| change | us, seed 11, second call |
|---|---|
| none: 2 slices | 79.3 |
| 4 slices; 8 slices | 78.9; 80.7 |
| no spacing of small windows (transport) | 75.2; the same with no pacer |
| tickets for streams of 8 packets (transport, and unsafe with a plan that may change) | 72.2 |
| 4 slices with both of those | 69.1 |
| senders are counted only once they have data | 76.1 |
| pieces of a quarter of a packet; of an eighth | 72.3; 72.1 |
| quarters, and counting late | 67.0 |
| halves, counting late, 4 slices | 68.4 |
| **quarters, counting late, 4 slices** | **61.5**, or 1.47. So are seeds 21, 31 and 32 |

The guess had been that this needed streams that last from call to call. It needed nothing of the transport. The order of a sum is as before.
On 24 racks of 24 at 100 Gb/s, 100, 250 and 550 KB gained 6, 23 and 10%. With buffers of 128 KiB, jitter or two planes the gain stayed. Beside one late host there was none, and with shallow buffers too it lost 6%.

What is left of 61.5 us: 42.6 of payload and 3 of headers and control packets, 5 for the first open's answer, 5 for the last packet and its acknowledgement, and about 6 in which ports wait.

## Who gets these plans

Both trade packets for rounds, which is wrong where packets are dear.

| hosts | exchanges against the plan before, 8 to 64 hosts, 100 B to 14 KB |
|---|---|
| simulated, 0.3 us a packet | 0.41 to 1.07 of the time |
| simulated, 3 us a packet, and told of hardware's delays | 0.53 to 2.9 |
| processes on seven shared cores, kernel or process switches, 1,200 B, exchanges forced | 0.7 to 2.3 of the time, on a machine so busy that one plan's runs differed as much |

| way to choose | verdict |
|---|---|
| by `packet_cost` alone | `weft init` writes none for real hosts, so they would count as free. On shared cores the model chose exchanges, and no run showed a gain. |
| by a short `hop_delay` | Hosts on sockets are given hardware's, and a job's first group has measured nothing. |
| by `nic` | Hosts may change their driver one at a time under running jobs, and would then disagree about plans. |
| **a key, `cheap_packets`** | `weft init` writes it for DPDK on external switches. With it, the estimate chooses the number of rounds, and heeds `packet_cost` if that is given. Without it, every plan and every bit is as before. |

So the figures above hold for the settings of `weft init --nic dpdk`, and no fabric of processes on one machine takes these plans. Their bytes are checked in unit tests and in the soak, whose `--small` mode catches a planted bug in each.

## The small all-to-all

No order of sending hides the first open's round trip, or more than 2 us of the last two trips, so the plan cannot reach 1.45. Tickets for streams of up to four packets, 512 in all, gave 1.38, 1.38 and 1.38 on seeds 11 to 13, and passed the simulated unit tests and 2,300 seeds of the soak.
That change ships. It gives `Ticket::after` the stream's real length, and bounds slots where `may_have_ticket` bounds streams. It was not timed on processes.

## Reduce-scatter, all-gather and an uneven all-to-all

Scenarios can now name them (`scenarios/sharded/`). Nothing in the product had to change. These are the worst steps, while four links fail:

| | 64 hosts | 2,048 hosts, 100 MB, one step |
|---|---|---|
| reduce-scatter | 1.09 | 1.096 |
| all-gather | 1.10 | 1.061. No packet of it crossed the two lossy links |
| uneven all-to-all | 1.10 | not run |

The small ones first ended under 2 ms after their last fault, a link that corrupts 2%. That took 1.2 and 2.0 ms to find in two of them, so they now run for over 5 ms beyond it.
