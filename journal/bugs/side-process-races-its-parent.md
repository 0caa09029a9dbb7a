# A side process used its parent's thread-local storage while that still ran

> **Bugs of 0.4.0.**

**Found by** CI, under ASan.

**How it showed.** One of 1,200 sends of files crashed its application with a use of the stack after return.

**Cause.** The child shares the thread-local storage of its parent, which should only wait. But the parent first announced the start, while the child had begun its job, and ASan gave both the same frame.

**Mend.** The child begins its job once its parent has only waiting left, or has gone.

**Cost.** The child may yield a few times.

**Reproducer and test.** `test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts`, in `tests/system/test_tenants.py`, met the race once. Nothing forces it.
