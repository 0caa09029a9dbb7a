# Under TORCH_DISTRIBUTED_DEBUG=DETAIL, PowerSGD hung or gave a false mismatch

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_debug_detail_breaks_power_sgd.py`. It needed several buckets.

**The cause.** PyTorch's wrapper makes its checks through Gloo, before the backend has put a call behind the last future's callbacks.

**The mend.** The backend puts the shapes in the call's label, and is not wrapped. In a group with a second backend PyTorch adds the wrapper itself, so there `groups.py` replaces the function that does.

**The cost.** A mismatch of shapes is now a `weft.MismatchError`, which fails the group.

**The test.** `test_callbacks_keep_their_order_while_shapes_are_compared` and `test_what_gloo_lacks`.
