# A delivered send is told that its receiver left without starting it

> **Bugs of 0.4.0.**

**Found by** [an outside test of tenants](tenants-groups-push-out-anothers-outcome.md#users-who-had-long-gone), whose own case is mended. This one breaks P24, and is **open**.

**How it showed.** A receive succeeded while its sender's daemon was down, and its rank left. That user finished 10,000 more groups on the receiver's host. When the daemon returned, the send failed with `WEFT_PEER_LOST`. After 8,300 groups it succeeded.

**Cause.** A host keeps the successes of a user's last 8,192 groups, beside 128 idle ones, but [its departures for 65,536](h12-nccl-and-a-peer-that-is-gone.md). In between, `Transport::report_departure` takes a success that it has forgotten for a receive that never began. No mend has been tried.

**Test.** `tests/open_bugs/forgotten_success_blames_the_receiver.py`, expected to fail.
