# The page and the metrics missed what `weft status` fails for

> **Bugs of 0.4.0.**

**Found** by an outside test of the operator's tools. The page said "All is well" while the controller's store failed, and no metric showed a drained path that carried data.

**Cause.** The page's verdict counted only the list of problems, and that problem had no metric.

**Mend.** The verdict also names a store's error, and a controller that does not serve. `weft_drain_in_use` is new, with the alert `WeftDrainInUse`. While something is drained, each scrape now looks for last paths.

**Tests.** `test_the_page_calls_nothing_well_for_which_status_fails`, which fails without the mend, and a check of the metric in `test_operators.py`.

The page also missed [a dead standby and a second leader](page-misses-two-leaders.md).
