# A call that waited in the library for memory or a slot made its rank count as late

> **Bugs of 0.4.0.**

A reading of the code found it. With little shared memory left, a send behind another group's slow message timed out, at both ends.

**Cause.** The library told the daemon only of waits for a buffer, within one group. Its own limit on the wait counted only the ends of calls.

**Mend.** It passes on the latest progress in the slots of earlier calls, which the daemon counts and tells the peers. That is the daemon's own time, and not the time of the message, or hosts that wait in a circle could keep each other alive.

**Test.** The last of `tests/system/test_api_dependencies.py`. **Cost.** A message for each such queue, about once a second.
