# Bugs of files that are left, and why

Each was found by a reading of the code. No mend was built for these. The scripts are in `tests/open_bugs`.

| bug | why it is left | script |
|---|---|---|
| A send that 0.3 began is saved as 0.3 hashed it | The receiver's check proves the source unchanged since then, so no mixture is saved. [Nothing can prove more](w32-the-digest-is-taken-in-the-call.md#why-no-mend-is-left), and failing them all would fail sound sends too | |
| A script whose send has failed exits with 0, as does `weft status` | A library can change the status only by skipping other exit handlers, and programs that follow 0.4's documents rely on both | `failed_send_leaves_exit_statuses.py` |
| An unanswered send fails at its daemon's restart | It could resume as a late send, but its journal does not say whether the library has since reported it as failed | `unanswered_send_fails_at_a_restart.py` |
| A receiver refuses a send whose order it cannot prove, as after a restore | The older and the newer send leave the same records, so any other answer can replace a newer file | |
| A late send to a receiver of 0.4.0 fails | That receiver neither tells of files on their way nor checks lateness at the rename | |
| A tenant's private file does not resume without its application | A daemon without privilege cannot open it. It would have to keep a copy of every such source | |
| One call to a disk that outlasts the timeout counts as a hang | Until it returns, nothing tells it from one that never will | |

Seeds 553060454, 5069928 and 5088964 keep every promise today. The first needed the fingerprints that the archive now has.
