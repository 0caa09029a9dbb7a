# A call into a lazily conjugated or negated tensor succeeded, and wrote nothing

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P84.

**How it showed.** `dist.reduce(z.conj(), 0)` returned, and the root's tensor kept its old values. So did every call that writes into `z.conj().imag`,
a real tensor whose sign is lazy: all-reduce, broadcast, receive and the rest. Gloo does the same. An asynchronous call also read such an input too early, before an unfinished call had written it.

**Cause.** PyTorch's dispatcher resolves a lazy sign by cloning the tensor, and copies the clone back only if the operator's schema says that it writes. No schema of c10d does.
The backend refused such tensors, but saw them only in nested lists, which the dispatcher does not clone.

**Mend.** `lazy_signs.cc` registers a kernel for both signs on every operator of c10d, and on every functional one but those whose schema says that they only read an input. Two more outside tests had found names missing from a list of those: the forms in place, and then `wait_tensors`, `irecv` and `batch_p2p_ops`. The kernel also failed an assertion if it was given a group in place of its name. It passes the tensor itself to this backend, and does for other backends what PyTorch did.
The accessor that copies a device's tensors also copies these, and flips the sign bits on the way. A plain fall-through would have been shorter, but would have made Gloo read the wrong sign.

**Cost.** Such tensors are staged once more. Other calls do not meet the new kernel. Integers, which only the private `_neg_view` can give a lazy sign, are refused.

**Reproducer and test.** `test_tensors_with_a_lazy_sign_get_what_plain_ones_get`, in `tests/python/test_torch_cases.py`, makes every call with every sign. Without the mend it fails at the first call that writes such a tensor.
