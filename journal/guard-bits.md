# A float32 ring that errs no more than a tree, and products that do not overflow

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

## Premultiplied sums

No host knows another's factor, so a plan cannot depend on it. Wide partials for all would double the bytes of a reduce-scatter, in which the factor is nearly always 1/N.
Instead a premultiplied sum is a reduction of its own, whose narrow partials have 32 more binades of headroom (64 for float64). That costs no bytes, and one bit of partials above 10²³ to 10²⁸.
A product beyond that has a rounding error which overflows by itself. Float16 has no binades to give, so its premultiplied sums travel wide.
