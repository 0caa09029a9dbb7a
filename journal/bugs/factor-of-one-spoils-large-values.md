# A premultiplied sum of large values was wrong beside a factor of 1

> **Bugs of 0.4.0.**

**How it showed.** Two outside tests, of the collectives and of clients' records: 1e30 came back as 2.3e31, with success and no fault. The reproducers are `repro_factor_of_one_spoils_large_values.py` and `repro_premultiplied_sum_is_wrong_beside_a_factor_of_one.py`.

**The cause.** Whether a host's input has the form of a partial was decided twice. `operand_at` handed on a lone rank's raw input if its factor was 1, while all readers went by `is_input_partial_`, and decoded large values as if they had been scaled.

**The mend.** `operand_at` goes by `is_input_partial_` too.

**The cost.** One more pass over the input, for a premultiplied sum whose host has one rank with the factor 1.

**The test.** `PremultipliedSum.IsRightAtTheEndsOfTheRangeWhateverEachRanksFactor`. `weft soak --inexact` now draws a factor for each rank. The reference of the audit and the outside check no longer excuses a float32 chain, a NaN, or an infinity whose total fits.
