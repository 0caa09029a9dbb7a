# A locked source that was sent again by another path could not resume

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_kept_source_is_journaled_under_an_old_path.py`). A locked file was sent, moved by link and unlink, and sent again. After its daemon restarted, that send failed with "cannot open" and the old path.

The library keeps a locked source open, and used that descriptor for any later send of the same inode. The daemon journals the descriptor's path. Now a kept descriptor is used only if its path is also the one just opened. The cost is a `readlink` for each send, and one kept descriptor for each path of a locked file.

`test_a_locked_source_is_journaled_under_the_path_that_it_has_now` shows it.
