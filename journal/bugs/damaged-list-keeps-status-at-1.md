# A damaged list of failed sends kept `weft status` at 1 for a week

> **Bugs of 0.4.0.**

**Found by** a reading of the code. It breaks P71.

**How it showed.** Both copies of `transfers/failed` were overwritten while the daemon was down. `weft status` then listed a send named `(unknown)`, and exited with 1. No cancellation cleared it.

**Cause.** The damage was reported as a failed send of the operator's, with the id 0. A failure is cleared only by its identity, and none has that id.

**Mend.** The notice has the identity `(unknown)`, and gives the command that cancels it.

**Cost.** None. A notice that an earlier release has stored still stays for its week.

**Test.** `test_the_notice_of_a_damaged_list_is_cleared_as_it_says`, in `tests/system/test_send_fates.py`.
