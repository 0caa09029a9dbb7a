# With the controller dead for good, a restarted host has no path set

> **Bugs of 0.4.0.**

The soak found it: `weft soak --slow-disks --replay 441500773`. It stays open.

**The cause.** A call to a disk takes 11 round trips there. Both hosts are killed within 6 of the fabric's first start, before their first config is written. The controller dies before either has another. A debugger shows that every start reads an empty copy.

| tried on paper | why it fails |
|---|---|
| Work out paths from the host's own files | The nodes cannot tell this from a fabric whose drains and later cabling are on disks out of reach. It would turn an explicit error into data on a drained link |

The only copy is on the controller's disk, and the error says to start the controller.

## Paths that wait for the disk

This was built and run: a host without a copy holds its first path set back until that is synced (`DurableControlClient::advance`). The fabric then counts as up only once the copies exist.
The seed passes, and so do 1,000 others of `--slow-disks`. But `test_a_daemon_restarts_and_serves_although_its_disk_hangs` fails, since a host whose disk hangs never gets paths. It was not kept.

A host cannot tell a disk that is slow from one that hangs. So a limit on that wait would leave this bug for any slower disk, and would delay every start on a hung one.
