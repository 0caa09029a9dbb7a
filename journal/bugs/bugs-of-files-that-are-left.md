# Bugs of files that are left, and why

> **Bugs of 0.4.0.**

Each was found by a reading of the code. All but the second have scripts in `tests/open_bugs`, and entries that tell what was mended and tried.

| bug | why it is left |
|---|---|
| A receiver refuses a send whose order it cannot prove, as [after a restore](restore-refuses-a-file-on-its-way.md) | The older and the newer send leave the same records, so any other answer can replace a newer file |
| A late send to a receiver of 0.4.0 fails | That receiver neither tells of files on their way nor checks lateness at the rename |
| A tenant's private file [does not resume](tenants-file-needs-its-application.md) without its application | A daemon without privilege cannot open it. It would have to keep a copy of every such source |
| One call to a disk that outlasts the timeout [counts as a hang](one-slow-call-counts-as-a-hang.md) | Until it returns, nothing tells it from one that never will |

Seeds 553060454, 5069928 and 5088964 keep every promise today. The first needed the fingerprints that the archive now has.
