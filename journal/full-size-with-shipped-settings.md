# The job at full size, with the settings that ship

> **Proof.** 2,048 real hosts now finish all 23 calls, with exact blame, at a median of 2.27 times the ideal. One starved rack sets the pace of every call.

`scenarios/run-full-size.toml` ran on 64 VMs of 8 cores, one for each rack with its leaf, and 32 of 2 cores for the spines, after `weft init --cores 8 --port 7000 --mtu 60000`.
Their network is a tunnel on their own cores. The questions were whether [the collapse](lateness-is-not-loss.md) had ended, and where the time then goes. It ran whole once.

| seconds for a call of 128 MiB | median | least and most | over the ideal |
|---|---|---|---|
| the ideal: 268 MB on a host's link at 250 Mb/s | 8.59 | | 1 |
| the limit: the 273 MB that two levels put there | 8.74 | | 1.02 |
| Gloo in the same two levels, just after, with no switches, tags or shaping (4 calls) | 9.1 | 8.2 to 10.9 | 1.05 |
| **Weft** (23 calls, four faults) | **19.5** | 15.3 to 32.5; the first 28.5 | **2.27; worst 3.78** |

The goal is 1.2, and 1.6 at worst. Every byte was right, and each call had one plan. There were five verdicts in all, on the five failed directions: after 5.4 s for the dark cable, 17.7 for the loss, 5.3 for the blackhole and 23.5 for the corruption.
No failed link came back. Data left the dark cable 6.6 ms after its verdict, against the promised 5, and the others before theirs.

## Where the time goes

This is `weft run`'s own table, in which each figure is the median over the calls.

| seconds | half of the hosts | 90% | the last |
|---|---|---|---|
| ranks entered | 0 | 0.01 | 0.06 |
| a row's operands have arrived | 6.5 | 9.3 | **18.7** |
| a column's operands | 16.8 | 17.6 | 18.7 |
| a column's results | 17.7 | 18.0 | 19.3 |
| a row's results, and the end | 18.8 | 18.8 | 19.5 |

| a host's port, until 90% had finished | share | its thread | share |
|---|---|---|---|
| sending | 48% | computing | 4% |
| waiting for inputs | 34% | waiting for a core | 3% |
| for a window | 7% | paused | 2% |
| for a grant | 3% | withheld by the hypervisor | 12% |
| with nothing left to send | 8% | on disk | 0% |

For 100 packets of data, hosts sent 31 acknowledgements, 4.3 references, 1.3 scouts, 0.7 opens, 0.5 probes and 0.3 notices. So 28% of all packets are not data.

**The last were last because their machine was slower, and everybody waited for them.** The account names a starved rack in 23 calls of 23, and not always the same one. In the slowest call the hypervisor withheld 69% of that rack's machine.
Over the whole run it withheld 0.8 cores from the median rack, and 2.9 from the worst. While Gloo ran, those were 0.5 and 4.4.

## What stands in the way

The machines do not: Gloo takes 1.05 of the ideal on them. The median rack spends, on each call:

| core-seconds | daemons | the leaf | ranks | the tunnel and the rest | in all |
|---|---|---|---|---|---|
| Weft | 23, which is 2.6 for each GB sent | 7.5 | 4.7 | 8.5 | 43 |
| Gloo | 11 | | | 3.8 | 15 |

These are rates from `/proc` times a call's length, so they include what a rack spends while it waits. A rack that is left with 2.5 cores cannot do that work in 9 s.
Either a byte must cost a third as much, or [others must do a starved rack's sums](sliced-all-reduce.md).

## What each change gained

Each row is one short run without faults, but for the first, on one set of VMs within twelve minutes. One rack lost 4.9 to 5.4 of its 8 cores throughout, and was last in every call that has a table.

| | first call | second | acknowledgements for each of data | sound links blamed |
|---|---|---|---|---|
| learnt lateness alone; a tick of 2 ms, `stall_allowance` 100 ms | 66.7 | 54.9; then 45.3, 45.6 | | no result |
| that, with `--stall-allowance 3s --hop-delay 8ms` | 34.6 | 29.7 | 0.33 | 0 |
| the same, and a tick of 10 ms | 32.4 | 24.5 | 0.28 | 0 |
| the first row, and an overloaded host offers 0.6 of its socket as a window and sends 16 slots a turn | 38.0 | 29.3 | 0.38 | 143, behind stalled spines |
| **that, with a tick of 8 ms and 3 s** | **27.9** | **24.7** | 0.31 | 0 |
| Gloo | 8.1 | 8.3; then 7.7, 7.4 | | |

So the product's part is the fourth row. A starved host had offered its senders about 130 packets in all, sized for a round trip of 17 ms, and took ten times as long to answer.
It now offers half of its socket. Windows and turns were not tried apart.

The last row's gain is the testbed's. A spine's machine carries up to one datagram a tick on each of 64 links, each way, through the tunnel.
`weft init` now writes that tick and allowance where switches are processes on several machines, with over two nodes a core. The price is the 6.6 ms above, and 5 s for a verdict on a silent link.
With several planes it keeps the shorter allowance, since a step there waits for the verdict on a port. The scenarios for several machines at lower rates were not run again.
