# A float32 ring that errs no more than a tree, and products that do not overflow

> **Collectives and clients.** A float32 ring that errs no more than a tree, and premultiplied sums that do not overflow.

**The problem.** [Two sums were still wrong](w30-sums-and-averages.md). A float32 sum by `ring` was rounded at every host. A premultiplied sum was NaN if one rank's product did not fit its type.

## The ring

| option | why not |
|---|---|
| float64 partials | 50% more bytes |
| two half rings that meet | halves the variance, which still grows with the hosts |
| a ring of rings | no longer the ranks' order, and so no measure of a network |
| share an exponent within a packet, to free bits | no bytes, but the bound would depend on a number's neighbours |
| the extra bits as ranges of their own | each hop must hold back a whole range |
| the same elements in every packet, and shorter packets | up to 19% more packets, and bursts need full ones |
| **full packets, each with as many elements of 32 + e bits as fit** | chosen |

The ring is planned and divided among lanes as before. A last pass then lengthens its ranges, and gates convert between widths slot by slot.
The float32 still waits in the output, and its guard bits take a byte of scratch: a quarter of the tensor.

**The first estimate had too few bits.** It assumed inputs around zero, for which a tree has log₂ N times one rounding's variance. For inputs of one sign a tree has only twice that.
Meeting this takes about one bit more: 3.0% more bytes on 64 hosts, not 1.9%, and 6.7% on 2,048, not 5.0%.

**Rounding to the nearest is not enough.** Hosts that add the same value all err in one direction. Each host now rounds up from a threshold of its own, its position times the golden ratio.
Random thresholds would double the variance. These cancel among neighbours and cost nothing, and exact sums stay exact.

RMS errors in a NumPy model with 0.1 bit less than the product, over that of one rounding:

| hosts | inputs | tree | plain ring | guard bits | and thresholds |
|---|---|---|---|---|---|
| 64 | normal | 2.6 | 5.7 | 2.0 | 2.0 |
| | uniform, positive | 1.6 | 4.8 | 1.4 | 1.4 |
| | equal | 0 | 21 | 6.3 | 0.7 |
| 2,048 | normal | 3.7 | 33 | 2.4 | 2.2 |
| | uniform, positive | 1.6 | 29 | 1.5 | 1.5 |
| | equal | 0 | 657 | 38 | 0.1 |

A tree of 2ᵏ equal values is exact, which no ring short of a wide one can be. One of 43 has 1.9, and the ring 1.2.

## Errors that leant

[The outside check](the-outside-check.md#release-04) found a mean error of 0.201 of the RMS, towards zero, on six hosts (T90). A host with threshold t adds t - ½ of a last place to every magnitude, and the thresholds of hosts 0 to 5 average 0.38.
We had only looked at the RMS. It was no matter of few hosts either: the last hops weigh most, so each block leant by its own amount, and inputs of one sign leant further than those that the check draws.

| option | why not |
|---|---|
| shift the thresholds so that they average ½ | mends the whole tensor, but not a block, nor a tensor with fewer slots than hosts |
| thresholds that act on the signed value | errors would drift upwards instead, and a sum of negated inputs would not be the negated sum |
| thresholds drawn from the value's bits | random ones, which double the variance |
| **the threshold of position + the element's index in the tensor** | chosen |

Each element still meets consecutive thresholds, which cancel among neighbours. Each host now uses all thresholds evenly. The index is the tensor's, so lanes, packet sizes and restarts do not change it.

The mean error away from zero over the RMS error, from `GuardedSum` itself on 200,000 elements. In brackets is the worst block.

| hosts | normal, before | after | normal + 3, before | after | its RMS over one rounding's: before, after, tree |
|---|---|---|---|---|---|
| 4 | -0.017 (0.15) | -0.001 (0.00) | -0.002 (0.18) | 0.002 (0.01) | 1.27, 1.27, 1.34 |
| 6 | -0.149 (0.37) | 0.001 (0.01) | -0.178 (0.49) | 0.000 (0.01) | 1.24, 1.21, 1.43 |
| 9 | -0.062 (0.20) | 0.001 (0.02) | -0.134 (0.34) | 0.001 (0.01) | 1.40, 1.44, 1.59 |
| 16 | -0.116 (0.35) | 0.002 (0.02) | -0.248 (0.62) | -0.001 (0.02) | 1.48, 1.43, 1.54 |
| 64 | -0.020 (0.13) | -0.001 (0.04) | -0.075 (0.35) | 0.000 (0.04) | 1.40, 1.41, 1.56 |

What is left is as large as chance, with two exceptions. Equal inputs lean by up to 0.07 (8 hosts; it was up to 0.16), since one hop's remainder then depends on the threshold of the hop before.
And one element keeps its thresholds from call to call, so over many calls it has a lean of its own, as its block had before. Only bits that vary between calls would remove that.

**The cost.** No bytes. The thresholds take an addition, a shift and a widening for each vector. GCC had been using vectors of 16 bytes here, because variables declared inside an `omp simd` loop cap its width. With the body in a lambda it uses 32.
A slot of 936 elements in the first-level cache, in ns, the best of 3,000 times 100 on a busy AMD EPYC:

| | before | thresholds alone | and the lambda |
|---|---|---|---|
| GCC 12, the default | 610 | 680 | 450 |
| Clang 14 | 330 | 425 | 420 |

Thresholds of 64 bits, `simdlen(32)` and a product in place of the running sum gained nothing with either.

## Premultiplied sums

No host knows another's factor, so a plan cannot depend on it. Wide partials for all would double the bytes of a reduce-scatter, in which the factor is nearly always 1/N.
Instead a premultiplied sum is a reduction of its own, whose narrow partials have 32 more binades of headroom (64 for float64). That costs no bytes, and one bit of partials above 10²³ to 10²⁸.
A product beyond that has a rounding error which overflows by itself. Float16 has no binades to give, so its premultiplied sums travel wide.
