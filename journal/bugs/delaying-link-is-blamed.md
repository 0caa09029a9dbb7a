# A link that holds packets back, and loses none, is reported as failed

> **Bugs of 0.4.0.**

It breaks P56, and is **open**.

**How it shows.** In simulation, a link that holds every packet back for 500 us, which is over ten round trips, is blamed. One that does so for 20 us is not.

**Cause.** The verdict is in before the first late probe arrives. To wait for it would [delay the verdict on a link that drops them](../finding-silent-faults.md).

**Test.** `tests/open_bugs/delaying_link_is_blamed.py`, expected to fail.
