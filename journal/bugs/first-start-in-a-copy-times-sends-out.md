# The first start in a copy times sends out

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P49 and P54.

**How it showed.** One name got two checkpoints of one size, and the state directory was moved to a slow disk. While its daemon read the checkpoint, small sends to and from that host timed out, and blamed the disk. With the default timeout that takes a few GB on a plain disk.

**Cause.** `check_restored_receipts` runs inside the job that opens the disk, and reads through a second `Disk`, whose progress the host does not see.

**Mend.** The check counts each of its steps on the host's disk too.

**Test.** `test_sends_wait_while_a_restored_copy_is_checked` in `tests/system/test_slow_disks.py`.
