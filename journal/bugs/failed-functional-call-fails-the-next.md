# A failed attempt's functional call fails the next attempt, and ends the job

> **Bugs of 0.4.0.**

**Found by** an outside test of PyTorch, with `repro_failed_functional_call_haunts_the_next_attempt.py`. It breaks P260, and is **open**.

**How it showed.** An attempt reduced two lasting tensors in place, by `_c10d_functional.all_reduce_`, and a rank died. The next attempt's wait for the second raised the old error. Code from `torch.compile` did not show it.

**Cause.** The first wait raises, so the second call stays in PyTorch's registry, under its tensor's storage. No mend has been tried.

**Test.** `failed_functional_calls` in `tests/python/test_torch_survivors.py`, expected to fail.
