# A launcher could start no node once its bundle was unpacked anew

> **Bugs of 9d21989: the controller and keys.** Its launcher then ran the loader in place of the program.

**How it showed.** A tester of the operator's tools unpacked the bundle over a running `weft up`, and killed a host. Every restart ended with 127.

**The cause.** A launcher whose file has been replaced runs `/proc/self/exe`. In a bundle that is the loader, which took its first argument for the program.

**The mend.** It runs the loader and the program that are now in the bundle. **Test:** `test_a_launcher_restarts_nodes_after_its_bundle_was_unpacked_anew`.
**The cost:** such a node is of the new release, and its launcher of the old.
A second tester ran the first case again, and it held.
