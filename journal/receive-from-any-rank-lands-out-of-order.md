# Of two receives from any rank into one tensor, the earlier could land last

**How it showed.** An outside test of the PyTorch backend found it, with `repro_receive_from_any_rank_lands_out_of_order.py`. Both succeeded, and the tensor held the first message.

**The cause.** The inbox let a receive pass a held one that shared its memory.

**The mend.** Each held receive keeps the earlier ones that share its memory, and starts only after them. An index by address finds those, so posting no longer scans all receives.

**The cost.** Blocking sends in the other order now time out, as they do for named receives. That trade stands: to take the later message early needs a second tensor for it, and an ordered copy, both here and in the library. `tests/open_bugs/receives_into_one_buffer_keep_their_order.py` shows it.

**The test.** `receives_into_one_tensor`, run by `tests/python/test_torch_receives.py`.
