# A daemon kept every tagged message of groups that had ended

> **Bugs of 0.4.1.** A daemon with 16 lanes grew by 83 MB in a storm. A third of that was as good as a leak, and had nothing to do with lanes.

**The trace.** [That storm's](../checking-lanes-and-frames.md#the-objections) seed ran for 120 s with more small messages, and with `heaptrack` in the daemon that is never killed. It grew by 61 MB, and once it was idle its heap held:

| | MB | |
|---|---|---|
| the lanes' receive buffers | 33.7 | [a fixed bound](receive-buffers-fill-slowly.md), of which about 24 were resident |
| `Outcomes` | 20 | 200,000 tagged messages, at about 96 bytes each |
| all else | 6 | |

**Cause.** A host remembers which messages succeeded, for a peer that has missed the last acknowledgement. It keeps 65,536 tags for each of a user's last 8,192 groups. Tenants have a share of memory, but the operator has none, so its bound was 50 GB.

**Mend.** Of groups that have ended, a user's latest 8 MiB stay whole, and the very latest whatever its size. Earlier ones keep their collectives and their last 6 to 20 tags.

**Cost.** A sender that missed its acknowledgement and was then cut off can [be told that its delivered message failed](forgotten-success-blames-the-receiver.md) sooner than before: if it was not among its group's last, and 87,000 tagged messages of later groups have ended on that host meanwhile.

**Test.** `GroupsThatHaveLongEndedKeepOnlyTheirLastMessages`.
After the mend, a daemon with 16 lanes grew by 42 MB in a storm of 200 s. That had a fifth of the first one's calls, since the machine was busy, so only the unit test shows the bound.
