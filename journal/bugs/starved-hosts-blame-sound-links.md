# Processes that are starved of CPU can report sound links as failed

> **Bugs of 0.4.0.**

It was a documented limit until [a reading of the documents](contradictions.md) set it against P56. It is **open**.

**How it showed.** On unshaped links, and only beside builds at a load of 160. No cause is recorded.

**Test.** `tests/open_bugs/starved_hosts_blame_sound_links.py`, expected to fail. It seldom shows the bug.
