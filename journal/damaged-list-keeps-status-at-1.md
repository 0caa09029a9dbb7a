# A damaged list of failed sends keeps `weft status` at 1 for a week

It breaks P71, and is **open**.

**How it shows.** Both copies of `transfers/failed` are overwritten while the daemon is down. `weft status` then lists a send named `(unknown)`, and exits with 1. No cancellation clears it. Damage to one copy loses nothing.

**Cause.** `FailedSends::load` reports the damage as a failed send of the operator's, with the id 0. A failure is cleared only by its identity, and this one has none, so it stays until it is a week old. No mend has been tried.

**Test.** `tests/open_bugs/damaged_list_keeps_status_at_1.py`, expected to fail. It does not wait for the week.
