# W9 and W10: renaming a host lost its records, or gave it another's

> **Bugs of 9d21989: names, secrets and tenants.** A renamed host finds its folder by itself, and cannot take the name of another.

**How it showed.** A daemon that restarted between `weft cabling update` and the operator's `mv` began with an empty folder, and delivered a file again (W9).
A spare that was given the name of a host which had itself been renamed became that host, whatever `formerly` said (W10).

**Cause.** A node's folder went by its present name, and was made if missing. `find_first_names` looked at the new name's history before `formerly`.

**Fix.** `prepare_node_directory` looks for a folder under each earlier name, and makes the new name a link to it. Moving the folder was rejected: a daemon that then
starts with the older file would find nothing, and a running one would lose its paths. If two of the names are different folders, nobody can tell which
holds the records, and the daemon refuses to start. A plan that gives one renamed host's name, present, past or first, to another host is refused.

**Test.** `tests/system/test_names.py`.

**Cost.** A host that W9 has already struck has two folders, and its daemon does not start until one is moved away. Two hosts can no longer exchange names.

**A second reader** renamed a receiver four times, back to its first name and to an earlier one too, and renamed a sender, all in one state root. No file was delivered twice.
