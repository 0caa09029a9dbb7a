# Of two receives from any rank into one tensor, the earlier could land last

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_receive_from_any_rank_lands_out_of_order.py`. Both succeeded, and the tensor held the first message.

**The cause.** The inbox let a receive pass a held one that shared its memory.

**The mend.** Each held receive keeps the earlier ones that share its memory, and starts only after them. An index by address finds those, so posting no longer scans all receives.

**The cost.** Blocking sends in the other order then timed out, [until a later mend](receives-into-one-buffer-time-out.md).

**The test.** `receives_into_one_tensor`, run by `tests/python/test_torch_receives.py`.
