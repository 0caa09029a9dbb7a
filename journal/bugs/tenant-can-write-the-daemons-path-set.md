# Under umask 002, a tenant could overwrite the daemon's path set

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_tenant_can_write_the_daemons_path_set.py`).

**Cause.** Tenants may pass through the state directory, and files there were made with mode 0666, less the umask.

**Mend.** Files at its top are made with 0600, and a shared daemon takes others' rights from those that it finds there. It costs nothing.

**Test.** `test_tenants.py::test_no_tenant_can_open_the_daemons_own_files_whatever_made_them`.
