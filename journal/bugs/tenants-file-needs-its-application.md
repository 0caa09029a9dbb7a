# A tenant's send did not resume without its application

> **Bugs of 0.4.0.**

A reading of the code found it. After a restart the send failed, and was listed, unless the tenant owned the source.

**Cause.** A new daemon has only the path, which a tenant can redirect to a file that it may not read. So it opened only the tenant's own files.

**Mend.** The journal keeps the device and the inode of the descriptor that the tenant passed, as the daemon saw them. A file that has both, and the same version, is that one, with the same owner and mode. So a shared data set resumes.

**Cost.** One field in tenants' journals, which 0.4.0 ignores. A file of another owner still needs its application if a reboot has given its file system another number.

**Test.** `test_a_source_of_another_owner_resumes_only_as_the_file_that_was_passed`. Its first case fails without the mend. The others change the mode, and redirect the path.

## What is left

A daemon without privilege cannot open a file that only the tenant may read: `tests/open_bugs/tenants_file_needs_its_application.py`.

**Tried, and not kept.** The daemon forked a process for each source that it could not open itself, which held the descriptor and passed it to the next daemon. The script passed. It failed again once that process was killed too, as a reboot or a power cut does.
Such a process would also keep a removed source on the disk, and outlast the daemon with a tenant's file, whose closing can hang. Only a copy of every such source outlasts a power cut, and that would double a checkpoint's writes and fill the state directory.
