# A send that nobody waits for fails if a receiver of 0.4.0 first answers after the timeout

> **Bugs of 0.4.0.**

It is the cost of [a mend of lost files](late-send-replaces-a-file-on-its-way.md).

**How it shows.** Stop host1. Start `weft send --timeout 4s` to it, and stop that command after 2 s. Start host1 again 5 s later. With today's `weftd` the file arrives. With that of 0.4.0 the send fails, says that the release is too old, and is logged.

**Cause.** Such a receiver cannot say whether another host is sending to the name, and would treat a late turn like any other. So `OutgoingFile::take_turn` gives up, rather than replace a newer file.

**Test.** None, since it needs that release's programs. The steps above were run once, with their control.

**Closed** in 0.5, which [runs beside no earlier release](../no-code-for-old-programs.md).
