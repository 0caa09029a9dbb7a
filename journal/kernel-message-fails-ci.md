# CI failed although all its tests had passed

> **Proof.** A status that shares a console with the kernel is now and then cut in two.

**Found by** a run of CI, in the `referee` tier.

**How it showed.** The guest's console read `The guest's comm[  242.683002] sysrq: Power Off`, and then `and exited with status 0.`

**Cause.** `in-guest.sh` looked for that sentence on the console. A program's output leaves through a queue, 16 bytes at a time, while the kernel's messages go at once.

**Mend.** The status goes through a serial port of its own, whose closing waits for it to be sent. The script exits with that status, or says that the guest ended without one.

**Cost.** Two more boots in the tier, for the test.

**Test.** `tests/referee/check-status.sh` has the kernel log without pause. Without the mend, a command that succeeded was called failed in 8 runs of 10. With it, 96 boots of 96 gave the right status on a loaded machine.
