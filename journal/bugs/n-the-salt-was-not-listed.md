# The files to copy left out `salt`

> **Bugs of 9d21989: the controller and keys.** A new fabric that was set up by the documents obeyed an earlier one's drains.

**How it showed.** A tester of the operator's tools copied exactly the files that `docs/clusters.md` and `cluster.toml` listed, for a new fabric on an earlier one's disks. It obeyed the old drains, and delivered an old unfinished file.

**The cause.** [A saved record names its fabric](n-a-new-fabric-on-old-disks.md) by the salt, which both lists gave only for shared fabrics. A node without one accepts any record.

**The mend.** Both list it. **Test:** `test_the_cluster_file_names_every_secret_that_a_machine_needs`.

**Not done.** A node does not refuse to start without `salt`, since that would stop every fabric that was set up by the old list at its upgrade. So a machine that is given no salt still cannot tell fabrics apart.
