# A shared daemon refused to start if another user had left a file in its state directory

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_roots_note_stops_a_shared_daemon.py`). The daemon makes the files at the top of that directory private, and took any failure for fatal, though only a file's owner can change its mode.

It now logs such a file and goes on. It still refuses, and names the file, if its group or others may write it. The cost is that a tenant who knows the name can read such a file, as its owner has allowed.

`test_a_file_of_another_user_stops_no_daemon` shows it.
