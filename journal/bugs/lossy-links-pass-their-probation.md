# Lossy links pass their probation

> **Bugs of 0.4.1.** A link that still lost came back into use, between two bursts or after 32 lucky probes.

**Bursts.** A link that loses 2% in bursts of 80 us has lulls of 4 ms, and a probation of 16 ms passes one time in 60. Hosts try four times in each such period and forget their failures, so one passed on 5 seeds of 16.
Now a probation that a burst ends tells all hosts to wait 16 times the lull that it saw. The first probation still has its one chance in 60.

A probation four or eight times as long from the verdict on would end that too. But a heavy loss that stops during its confirmation looks like a burst and a lull, and the soak then held a healed link out too long: in 2.7% of seeds at eight times, and still in some at four.

**Rare probes.** After 30 s, a run of 32 probes cleared any link, and a stall wiped the memory of earlier losses. A loss of 2% spares such a run one time in two. A link that was lossy now needs 400.
By reading, that is how a corrupting link carried data 225 s after its verdict at full size. `ALossyLinkStaysOutThoughRareProbesHaveBeenLucky` is the test.

**Seed 312 of `--lossy`.** Small probes that lost 0.55% were taken to explain full-size ones that lost 5 of 140, so a corrupting link was marked gray and left in use. They no longer do once the full-size ones alone may have failed.
