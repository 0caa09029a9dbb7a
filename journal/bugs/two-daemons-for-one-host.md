# Beside the holder of ports, two daemons for one host could both start

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. [The holder](tenant-takes-a-port.md) had brought it, and no release has it.

**How it showed.** Of two that started together both stayed, in 5 tries of 60. One confirmed a drain, while the other sent data over the drained spine.

**Cause.** A node looked for a rival in the kernel's table and then bound, and both could look before either had bound.

**Mend.** It looks again once it is bound and listening. The later of two is then sure to see the earlier.

**Cost.** Both may give up, and their supervisor starts one again.

**Test.** `HeldPort.IsNeverGivenToTwoNodesThatStartTogether`, which fails without the mend. The outside test's script passes.
