# A rotation by the guide's `rsync -p` left a key that the service could not read

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_rotation_by_rsync_locks_the_daemons_out.py`.

**The cause.** Run by root, that makes the new file root's.

**The mend.** The guide says `rsync -po`.

**The cost.** None.

**The test.** The script, which takes the command from the guide. The project has none.
