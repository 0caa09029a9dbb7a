# A refused send fails the rightful one, whose file is saved

> **Bugs of 0.4.0.**

**Found by** an outside check of clients' records. It breaks P24 and P44, takes a caller's mistake and a restart, and is **open**.

**How it showed.** A restarted daemon finished a send from its journal before the client had repeated its order. Other bytes under that identity then reached the daemon first. Both sends got `WEFT_MISMATCH`, though the first file was saved.

**Cause.** By reading: `FileService::send` refuses the repeated order for the send that now holds the identity, before the receiver has said whose that is. An order that carries a turn could wait for that answer. No mend has been tried.

**Test.** `tests/open_bugs/refused_send_fails_a_saved_one.py`, expected to fail.
