# A stuck link that was drained and repaired stayed named, and blocked the next drain

> **Bugs of 0.4.0.**

**Found by** an outside test of drains. It breaks P303 and P307.

**How it showed.** `leaf0>spine0` dropped the data class, and was drained, repaired and undrained. On an idle fabric `weft status` still named it 15 s later, and `weft drain spine1` was refused.

**Cause.** A drain ended the checks of a silent path but left its silence, and nothing began them again.

**Mend.** The checks rest during a drain, and go on after it. To forget the silence instead would let the next drain count on a link that was undrained without a repair.

**Cost.** A timer twice a second for each silent path that is drained, and no packets.

**Test.** `MissingScout.IsCheckedAgainAfterADrainAndNotDuringIt`, which fails without the mend.
