# A host's cable at a quarter of its rate was called blackholed

> **Bugs of 0.4.0.**

**Found by** the soak, in seed 1256 of `--inexact`.

**The cause.** Hundreds of opens and acknowledgements queued for the slow cable, and the host's probes waited behind them for longer than a verdict does.

**The mend.** An acknowledgement shows that a host's only cable works both ways. While those arrive and no probe has, the verdict waits.

**The cost.** The verdict on a cable that dies comes no sooner than three round trips after the last acknowledgement. With several planes an acknowledgement shows only one direction, so nothing changes there.

**The test** is `SlowCable.IsNotCalledBlackholedWhileAcknowledgementsArrive`.
