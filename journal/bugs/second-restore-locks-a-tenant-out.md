# After a second restore, a tenant could read none of its files

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `tar` and a daemon that was stopped both times.

**Cause.** A tenant's file has a second name that is made of its size and its inode, and keeps that name in a copy. A new file of the same size that got the old inode took that name. The older file then escaped its share, and the next restore could not show that it was the tenant's.

**Mend.** The older link moves to a free name. It costs nothing otherwise.

**Test.** `test_so_it_does_after_a_new_file_got_the_inode_that_an_old_one_had_before_a_restore`, which fails without the mend.
