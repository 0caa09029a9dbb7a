# Seed 6202002512 of `--planes` seemed to show equal hosts that plan differently

> **Bugs of 0.4.0.**

**How it showed.** The soak: `weft soak --planes --replay 6202002512` ended in "host4 and host2 plan ... differently".

**The cause.** The checker. The seed gives host2 another latency than host4, as the head of its replay says. Their plans agree without a relief, and with the reliefs that the checker tried, which all have hosts at 1%. They differ under the relief that the run met, one host at 80%. The error was right.

**The mend.** The checker also compares the two settings under every relief that a host planned in the run.

Such a dispute cannot end in a wrong sum. A plan is a function of the call, the roster, the relief and the choices that `Chooser` notes, which is the planner's only way to the settings. An open carries the call's fingerprint and the relief, and is not accepted under another. Its answer carries the digest of the choices, and the sender sends nothing if that differs from its own. Every host of a reduction is joined to the others by streams, so none gets a result unless all agree.

**The cost.** None: the product is unchanged.

**The test.** That seed, and the planted bug that `--mixed` must catch.
