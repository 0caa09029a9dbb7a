# A host's own probes can fill a cable that crawls

> **Bugs of 0.4.0.**

**Found** in captures of [a test that had timed out](../slow-cables.md#a-pause-that-outlasted-its-queue). It is **open**.

**How it showed.** With jumbo packets, probes took up to all of such a cable for half a second at a time. A transfer took 11 to 16 s where its bytes need 6. In simulation, one seed of four timed out after a minute.

**Cause.** Their budget is a sixteenth of the nominal rate, which is more than the cable has left.

**Test.** `tests/open_bugs/probes_fill_a_crawling_cable.py`, expected to fail.
