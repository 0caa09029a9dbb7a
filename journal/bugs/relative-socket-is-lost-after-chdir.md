# With a relative `WEFT_SOCKET`, `new_group` failed once the script had changed its folder

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch. It breaks P254.

**How it showed.** The second group waited for a daemon at a path that did not exist.

**Cause.** The path was made absolute anew for each group.

**Mend.** Each value is resolved once.

**Cost.** None.

**Reproducer and test.** The case `after_a_change_of_folder` of `tests/python/test_torch_forming.py`.
