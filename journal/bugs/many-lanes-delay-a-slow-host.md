# Beside a cable at half rate, a small all-reduce on 8 lanes takes over 1.3 times its ideal

> **Bugs of 0.4.0.**

It is **mended** in 0.5.

**How it shows.** With jumbo packets, 4 MiB on 8 hosts take 1.4 times their ideal on 8 lanes, and 1.2 on up to three. [Slices for a slow host](../shares-and-epochs.md) are already counted by the lane.

**The mend** is [shared windows, and inputs that go less far ahead](../shared-windows.md). **Test.** `Lanes.DoNotDelayASlowHost`.
