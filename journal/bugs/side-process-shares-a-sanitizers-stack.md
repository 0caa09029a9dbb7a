# Under AddressSanitizer, the end of a send could crash its application

> **Bugs of 0.4.0.**

**Found by** the `sanitize` tier, once, at a load of about 80.

**How it showed.** A "stack-use-after-scope" in `std::promise::set_value`, at an address in the frame of `run_child`.

**Cause.** A side process uses its parent thread's local storage, and so waits until that thread is idle. But it left the application's descriptors first. That function was inlined and has variables, so ASan took room for them from the thread's store as `run_child` began, while the parent took the same.

**Mend.** All but two system calls come after the wait, in a function that is not inlined.

**Cost.** None.

**Test.** The tests of sends in the `sanitize` tier. None forces the race. In the ASan build, `run_child` called `__asan_stack_malloc` before the mend, and does not now.
