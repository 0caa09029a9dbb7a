# Two hosts ran in one folder, and destroyed each other's files

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_two_hosts_share_a_reused_folder.py`.

**The cause.** A rename in an earlier fabric had left a link from one host's name to the other's, and no mark named a host.

**The mend.** A host notes its first name in its folder. A link to another host's folder is removed, unless this host has already run through it: its records are there then, and it is the other that refuses to start.

**The cost.** One empty file for each host.

**The test.** `test_two_hosts_never_share_a_folder_through_an_earlier_fabrics_link`, in `tests/system/test_wrong_files.py`.
