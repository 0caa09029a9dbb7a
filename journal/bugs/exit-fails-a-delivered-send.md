# A rank that exited without `ncclCommDestroy` failed a send that it had received

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin: `repro_exit_fails_a_delivered_send.py`.

**The cause.** The plugin's client was never prepared for the exit, so its ranks counted as dead. A sender that still lacked an acknowledgement was told so.

**The mend.** The plugin calls `weft_prepare_exit` after the application's exit handlers, but not in a forked child.

**The cost.** None.

**The test.** `test_a_process_that_exits_without_closing_has_left_and_not_died`, in `tests/system/test_nccl_lifetimes.py`.
