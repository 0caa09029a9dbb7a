# Failed sends that their application went on to see pushed an unseen one off the list

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_seen_failures_push_out_an_unseen_one.py`). A job had 4,200 sends fail before it looked at them. Afterwards `weft status` no longer showed an earlier job's failure, which nobody had seen.

Every failure is listed until an application has been told, and all shared one allowance of 4,096. Now those of connected clients have an allowance of their own, and move to the other when their client goes. The cost is that the list can be twice as long. A daemon that restarts counts all together again, and keeps 4,096.

`test_failures_push_out_older_ones_only_once_their_client_has_gone` shows it.
