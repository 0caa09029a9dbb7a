# With device_id, new_group raised AttributeError on the ranks outside the group

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_device_id_breaks_subgroups.py`. So did a mesh of two dimensions.

**The cause.** PyTorch calls `perform_nocolor_split` on any backend that can split.

**The mend.** The backend has that method. It has nothing to do.

**The cost.** None.

**The test.** `with_a_bound_device`, run by `tests/python/test_torch_forming.py`.
