# With the controller dead for good, a restarted host has no path set

The soak found it: `weft soak --slow-disks --replay 441500773`. It stays open.

**The cause.** A call to a disk takes 11 round trips there. Both hosts are killed within 6 of the fabric's first start, before their first config is written. The controller dies before either has another. A debugger shows that every start reads an empty copy.

| tried on paper | why it fails |
|---|---|
| Use no paths until they are on the disk | The hosts die at the same moment, with the same empty disks |
| Work out paths from the host's own files | The nodes cannot tell this from a fabric whose drains and later cabling are on disks out of reach. It would turn an explicit error into data on a drained link |

The only copy is on the controller's disk, and the error says to start the controller.
