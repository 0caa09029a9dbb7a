# A backup that was updated by the guide brought back consumed files

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, with `updated_copy_brings_back_consumed_files.py`. It breaks P43 and P45.

**How it showed.** A file was consumed between two passes of `rsync`, and so was its successor. After the restore the older one had the name again, while the newer was called saved.

**Cause.** The guide's options for the second pass lacked `--delete`. A daemon cannot tell such a leftover from a file that a consumer has put back.

**Mend.** The guide names `--delete`.

**Cost.** None.

**Test.** `tests/system/test_updated_backups.py` takes the options from the guide, and fails with the earlier ones.
