# One rank's `finally: job.close()` ended a whole `ElasticJob`

> **Bugs of 0.4.0.**

**Found** by an outside test of the client, with `repro_one_ranks_close_kills_an_elastic_job.py`. The other ranks died of `MismatchError`.

**The cause.** The all-reduce in `close()` met the others' next collective. It summed one integer, so it could also pass for a script's own sum of a count.

**The mend.** `close()` makes a call that no script does. On a mismatch it leaves, and keeps the lobby open. The others vote after a mismatch as after a loss, and raise it only if nobody has gone.
To vote in place of that call would abort a last collective that another rank is still in.

**The cost.** A true mismatch is raised by `commit()`, and no longer by `attempt()`.

**The tests.** `early_close`, which fails without the mend, and `different_calls`, in `tests/python/test_torch_survivors.py`.
