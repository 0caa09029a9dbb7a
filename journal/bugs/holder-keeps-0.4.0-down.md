# The holder of ports kept a node that went back to 0.4.0 from starting

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools.

**Cause.** A node of 0.4.0 shares no port, and its package does not know that `weft-ports` runs.

**Mend.** The package's `prerm` stops the holder before an older version replaces it. Whoever starts the holder by hand must stop it too, so the outside test's script, which does not, still shows the refusal. No holder can let 0.4.0 in and keep other users out.

**Cost.** None. **Test.** `test_the_package_stops_the_holder_before_it_goes_back_to_a_release_that_shares_no_port`.
