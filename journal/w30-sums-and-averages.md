# Sums and averages that are accurate on any number of hosts (W30)

> **Collectives and clients.** Why owners take their inputs directly, and which partial sums are wide.

**The problem.** At `13b49423` the average of bfloat16 ones on 320 hosts was 0.80, that of float16 40,000s was infinite, and two bytes of 200 averaged 72.
Partial sums had the element's type and were divided at the end, and `auto` took a ring, whose partial stops growing at 256 times its addend. Every test used sums that are exact in their type.

Errors below are RMS on normal inputs, over that of rounding the exact result once. Times are simulated, over the ideal, at 400 Gb/s.

## The options

| plan | error | more bytes | |
|---|---|---|---|
| flat ring | √(N/2): 32 on 2,048 hosts | none | as it was |
| rings within racks of 32, and a tree across | about 4.5 | none | on paper |
| a balanced tree | √(log₂ N): 3.0 for 129 ranks | none | halving-doubling |
| wide partials | 1.00 | 50% | chosen for small tensors and the named ring |
| **owners take their inputs directly, at two levels** | **1.80** on 16,384 hosts of 8 ranks; 1.87 at worst | none | chosen for `auto` |
| the same at one level | √2 | none | a stream from every host; chosen for reduce-scatter, which had those already |

Three roundings should cost √3. Rows of two cost more, because the sum of two numbers is often a tie.

**Means between levels** keep equal values exactly and cannot overflow. Sums scaled by a power of two would keep exact sums exact, but three roundings of those can put an equal value
two places out. So a large float average is no longer bit for bit the sum over N, even where that sum is exact. Integers need the exact sum, and travel wide.

**Wide forms need range too.** A float32 overflows with bfloat16's largest, so that type takes the upper half of a float64. A float64 takes two, of which the upper is scaled by 2⁻²⁴.
x87's long double would differ between processors. These 16 bytes must not straddle packets, so a slot is now a multiple of 16 bytes.

## One plan in place of three

The flat ring, the two levels of rings and the plan for slow hosts became one. A slow host is a member of its row with no block. Slices overlap the levels, so racks need not be made equal.

Scratch is a ring buffer for each operand, and a byte lands only when the reduction of the byte before it there has been *saved*. Gating the sender on the result's return would need no grants,
but scratch for all four stages. With lanes, whole slices go to one lane, so that none waits for another's scratch.

| leaves x hosts, tensor | `13b49423` | each block sent whole | 8 slots of each in turn | 4 in turn |
|---|---|---|---|---|
| 8 x 8, 64 MiB | 1.048 | 1.147 | 1.062 | 1.059 |
| 4 x 32, 48 MiB, 4 us of jitter | 1.065 | 1.157 | 1.114 | 1.067 |
| 4 x 16, 32 MiB, buffers of 128 KiB | 1.055 | 1.166 | 1.129 | 1.090 |
| 4 x 4, 32 MiB, one cable at half rate | 1.175 | 1.214 | 1.170 | 1.141 |

Whole blocks in rotation are a perfect permutation only while hosts keep in step: 3.5% of the packets were dropped. Two slots in turn gained nothing over four.
Announcing the incast took 1.114 to 1.067 with 8 slots, and nothing with 4. Twice the slices, with guests no longer paced, gave 1.050, 1.065, 1.109 and 1.120, so pacing was deleted.

## What broke on the way

- A slow cable towards a jittery host was never named. The host now sends its input at full rate, and the meter wanted the *busier* direction to match its trains. Either may now.
- Two hosts by the new plan failed two fault tests: a timeout on a path at 2% (the kind of F16), and a wrong MTU that was named too late. The first was [a real weakness](bugs/f16-probes-fill-the-last-path.md#the-fourth-mend-urgent-copies).
  The second was chance: of 200 seeds it fails 1 by the new plan, and 2 by the ring or at `13b49423`.
  A ring of two is direct already and needs no copy, so two hosts keep it unless their partials would be wide.
- An infinite float64 mean became NaN when it was weighted, and a reduce-scatter outgrew its workspace if one host had most of the ranks.
- PyTorch's sparse sum rounded once for each rank.

## What it costs

| scenario | p75 | p99 | |
|---|---|---|---|
| `sim-rough-auto` | | 1.061 | 1.99 before |
| `sim-bfloat16` | 1.093 | 1.140 | its longest overload is 1.7 ms, of 2 allowed |
| `sim-slow-cables` | 1.129 | 1.414 | p99 was 1.39 |
| `sim-auto-prime` | | 1.107 | |

Behind buffers of 128 KiB a step is 5% slower than by rings.

**Simulating `auto` takes three times the processor time:** 5.1 us a packet on 512 hosts, against the flat ring's 1.6 (one run each). A host now has four streams with each host of its row or column.
The search for a sender that has data (`Operation::transmit`) takes 28%, and real daemons pay that too. Following provenance takes 15%, and the rest is spread thin.
`Senders` now lists apart those that may have a packet, and looks at another only when its gate moves or it has an acknowledgement. The order of packets is the same.
The first millisecond of `sim-bfloat16` went from 73 to 54 s of processor time, but 4 leaves of 32 only from 16.8 to 16.3 (one run each, on a crowded VM).
The largest item left is `ProvenanceMap::search`, at 7%. An index for the simulator's `claim_slot`, which took 5%, was added but not timed.

These are single runs of `collective_bench` on a crowded VM, and so only rough.

| | |
|---|---|
| planning 64 MiB over 2,048 hosts | 0.6 to 0.8 ms; the named ring takes 3.7 |
| planning 1, 25, 128 and 3,000 MB over 16,384 hosts | 0.6, 1.2, 1.4 and 21 ms |
| an owner's mean of 32 operands, in GB/s of operands | float32 13, float64 9, 16-bit floats 6, int32 10, int64 and bytes 4 |
| a sum of two operands | float32 27, bfloat16 4, float16 5 |

### On real processes

`13b49423` and `cbaa27fa` in turn, three times each, on a quiet VM of 32 AMD EPYC cores. Each cell is the range of the three.

| float32 | `13b49423` | direct |
|---|---|---|
| `run-bfloat16.toml` without its `type`: median step, over the ideal | 1.10 | 1.06 |
| its worst step | 1.17 to 1.20 | 1.09 to 1.10; the same in bfloat16 |
| its CPU, in s | 133 to 142 | 149 to 167 |
| unshaped, 2 hosts, 64 MiB, in ms | 83 to 85 | 73 to 99 |
| 8 hosts, 4 MiB | 14.4 to 15.4 | 21.6 to 22.1 |
| 8 hosts, 64 MiB | 175 to 200 | 270 to 316 |
| 16 hosts, 4 MiB | 17.0 to 18.0 | 20.9 to 21.4 |
| 16 hosts, 64 MiB | 248 to 254 | 303 to 328 |

Unshaped is `weft bench allreduce -n 10` on `weft up --unshaped --link-rate 25Gbps --lanes 1 --switches kernel --leaves 2`. Up to 256 KiB the two are alike.
So the plan wins where links are the limit, and **takes 1.2 to 1.7 times as long where the processor is.** That was not profiled. An operand now lands in scratch
and is read again, where a ring added it as it came, and turns of four slots may cut short the runs of 15 packets that sockets need.

## Tests that were replaced

- `test_slow_cables.py` saw a change of plan in a change of bits. Sums that are rounded once per row mostly keep their bits, so it now reads from the log which hosts are relieved.
- `CostAutoNothing` wanted equal times from `auto` and `auto-fixed`. The ring happened to include the stream to the sponsor. It now allows 0.2% for that token.
- `GainsFromMeasuring...` wanted `auto` to beat `auto-fixed` over long cables by taking recursive doubling. Two levels now take 204 us against its 276, so `auto` must beat that instead.

## A partial sum that overflows (W37)

If 32 hosts gave 40,000 in float16 and 32 gave -40,000, a large tensor summed to NaN, since each row's sum travelled narrow. The other floats did the same near their own limits.
A sum of 2ᵏ ranks needs k more binades, so in the same bits something must go.

| option | what it costs |
|---|---|
| scale partials by 2⁻ᵏ | k bits of the smallest values; in float16, of all under 0.016 for a row of 256 ranks |
| wide partials everywhere | 50% more bytes once a host has two ranks, where 5% are allowed |
| put what overflows into the NaNs' codes | nothing that was finite changes, but a bfloat16 partial keeps 3 to 6 bits: a quiet error of up to 12% in place of a NaN |
| run again, wide, after an overflow | exact, but a reduce-scatter may have succeeded elsewhere by then |
| **the NaNs' codes, and the last bit of the k - 1 highest binades** (`headroom.h`) | one bit of partials above 10³², and no bytes |

Float16 has too few binades for that across hosts: 256 ranks would lose the bit from 512 on. So only a host's own ranks use it, and rows give wide partials to the columns.
Rows then have 11 owners or more, which keeps the cost under 5% of the bytes. Halving-doubling is wide for float16, at 50%.

A slot is summed as before, and then scanned for large numbers while it is in the cache. Of a pair, only one addend and the sum need the scan; single ranks' inputs to an owner need none.
A slot with a large number, an infinity or a NaN is summed again through the wide form.

## A float32 sum by `ring`

This estimate was [later corrected and built](guard-bits.md).

The hop that carries i of N hosts adds i/N of one rounding's variance, and each extra bit divides that by four. A balanced tree allows log₂ N in all. Giving each next bit to the hop where it gains most:

| hosts | most extra bits | their mean over the reduce-scatter | more bytes in all | scenario: p99 today, with those bytes, and its aim |
|---|---|---|---|---|
| 16 | 1 | 0.60 | 0.9% | |
| 64 | 2 | 1.21 | 1.9% | `run-healthy`: 1.07 to 1.09, 1.09 to 1.11, 1.08 |
| 128 | 2 | 1.54 | 2.4% | `sim-planes-ring` aims at 1.10 |
| 512 | 3 | 2.34 | 3.7% | |
| 2,048 | 4 | 3.19 | 5.0% | `sim-full-size`: 1.05, 1.10, 1.06 |
| 16,384 | 5 | 4.47 | 7.0% | |

These are computed, not run. The limit of 1.3 would hold, but headers take 3% already, so the full-size aims could never be met. It was not built.
A slot would hold 32/(32 + e) of its elements, with another e from hop to hop, so a packet would no longer be made from one packet. Gates, lanes' stripes and runs all
assume that widths are powers of two, and partials could no longer wait in the output. Sending the extra bits as ranges of their own avoids that, but takes 300,000 ranges a host for 3 GB.
