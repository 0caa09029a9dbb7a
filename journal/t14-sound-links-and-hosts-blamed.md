# Sound links and hosts blamed

**How it showed.** On unshaped links under all-to-alls, sound cables were marked lossy. And on busy kernel switches `weft status` called sound hosts slow, and still did after 75 idle seconds.

**The links: open.** Probes share a socket with data, and are lost with it when that overflows. A host's own cable has no control loop that would lose as many.
One attempt made the host forget what its own cable's probes had lost whenever its socket overflowed. It failed: the leaf's sockets overflow too, which no host can see. It was not kept.

**The hosts: the cause.** A host times its link while packets wait, and one that is short of processor time drains them slowly. Once idle, it has no backlog by which to measure again.

**The fix.** The controller drops a host's own reading when no other has come for 5 s, unless probes have found that cable unwell. What switches measure lasts as before.

**The tests** are `DiagnosisTest.AHostThatWasBusyIsNotCalledSlowOnceItIsIdle` and `...AnIdleLinkStaysSlowIfASwitchOrProbesHaveFoundItSo`.
On kernel switches, with the daemons stopped for a few milliseconds at a time, all four hosts were marked in three runs of three, and the marks went 5.2 s after the job.

**The cost.** A host whose processor is the limit is not named during its job's longer pauses. While it is busy it is still called slow.
