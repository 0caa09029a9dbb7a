# A purge of the package deleted received files

> **Bugs of 9d21989: the controller and keys.** A fabric without `--state-root` kept them in `/etc/weft`.

**How it showed.** A tester of the operator's tools made a fabric in `/etc/weft` as `docs/srv6.md` said, with no `--state-root`, and ran the package's `postrm purge`. The hosts' received files were gone.

**The cause.** `postrm` removed the whole folder, and such a fabric keeps its nodes' state there.

**The mend.** It removes the folder's files, and leaves its folders. The document says where the files are. To give `--state-root /var/lib/weft` in its command failed the referee, since a user without privilege cannot make that folder.
**Test:** `test_a_purge_keeps_files_that_were_received_in_the_fabrics_own_folder`. **The cost:** a folder that an operator has made there outlasts a purge.
A second tester ran the first case again, and it held.
